package imaging

// AddImage adds each pixel of image to its element of sums.
func AddImage(sums *[Size]uint32, image []byte) { addImage(sums, (*[Size]byte)(image)) }

func addImagePortable(sums *[Size]uint32, image *[Size]byte) {
	for pixel, value := range image {
		sums[pixel] += uint32(value)
	}
}
