package imaging

// Resize returns an image of Size pixels. It averages the source area under each, which does not alias.
// getIntensity returns a value from 0 to 255 for a row-major index.
func Resize(width, height int, getIntensity func(index int) float64) []byte {
	// Lengths are in units of 1/Side of a source pixel.
	computeOverlap := func(source, output, size int) int {
		return min((source+1)*Side, (output+1)*size) - max(source*Side, output*size)
	}
	pixels := make([]byte, Size)
	for index := range pixels {
		outputX, outputY := index%Side, index/Side
		sum := 0.0
		for y := outputY * height / Side; y*Side < (outputY+1)*height; y++ {
			for x := outputX * width / Side; x*Side < (outputX+1)*width; x++ {
				overlap := computeOverlap(x, outputX, width) * computeOverlap(y, outputY, height)
				sum += getIntensity(y*width+x) * float64(overlap)
			}
		}
		pixels[index] = byte(sum/float64(width*height) + 0.5)
	}
	return pixels
}

// ResizeColor is Resize for interleaved red, green and blue values. getIntensity takes the index of a channel.
func ResizeColor(width, height int, getIntensity func(index, channel int) float64) []byte {
	const channelCount = 3
	pixels := make([]byte, channelCount*Size)
	for channel := range channelCount {
		for index, value := range Resize(width, height, func(index int) float64 { return getIntensity(index, channel) }) {
			pixels[channelCount*index+channel] = value
		}
	}
	return pixels
}
