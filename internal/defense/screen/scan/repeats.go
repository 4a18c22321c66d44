package scan

import (
	"hash/maphash"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/numeric/imaging"
)

var contentHashSeed = maphash.MakeSeed()

// hashImages returns a hash of b's rows, and its number of rows for each distinct image.
func hashImages(b *batch.Batch) (contentHash uint64, copyCount float64) {
	imageHashes := make(map[uint64]struct{}, b.RowCount)
	contentHash = maphash.Bytes(contentHashSeed, b.Labels())
	for row := range b.RowCount {
		imageHash := maphash.Bytes(contentHashSeed, imaging.GetImage(b.Pixels(), row))
		imageHashes[imageHash] = struct{}{}
		contentHash = maphash.Comparable(contentHashSeed, [2]uint64{contentHash, imageHash})
	}
	return contentHash, float64(b.RowCount) / float64(len(imageHashes))
}
