package scan

import "hash/maphash"

var contentHashSeed = maphash.MakeSeed()

func hashImage(image []byte) uint64 { return maphash.Bytes(contentHashSeed, image) }

// hashRows returns a hash of a batch's rows, and its number of rows for each distinct image.
func hashRows(labels []byte, imageHashes []uint64) (contentHash uint64, copyCount float64) {
	distinctHashes := make(map[uint64]struct{}, len(imageHashes))
	contentHash = maphash.Bytes(contentHashSeed, labels)
	for _, imageHash := range imageHashes {
		distinctHashes[imageHash] = struct{}{}
		contentHash = maphash.Comparable(contentHashSeed, [2]uint64{contentHash, imageHash})
	}
	return contentHash, float64(len(imageHashes)) / float64(len(distinctHashes))
}
