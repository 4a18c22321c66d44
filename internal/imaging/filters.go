package imaging

import (
	"math"

	"cirrus.example/cirrus/internal/linalg"
)

const (
	// filterGroupSize is the number of filters that the kernel applies at once.
	filterGroupSize = 4
	// maxFilterWeight keeps the response to any image within an int32.
	maxFilterWeight = math.MaxInt32 / (Size * math.MaxUint8)
)

type filterGroup [filterGroupSize][Size]int16

// FilterBank computes inner products of images with fixed filters, whose weights it rounds to
// about a ten-thousandth of the largest. It is immutable.
type FilterBank struct {
	groups []filterGroup
	// unit is the weight that the integer 1 stands for.
	unit float32
}

// NewFilterBank takes one filter of Size finite weights from each row of filters.
func NewFilterBank(filters linalg.Matrix) FilterBank {
	bank := FilterBank{groups: make([]filterGroup, (filters.RowCount+filterGroupSize-1)/filterGroupSize), unit: 1e-30}
	for index := range filters.RowCount {
		for _, weight := range filters.Row(index) {
			bank.unit = max(bank.unit, max(weight, -weight)/maxFilterWeight)
		}
	}
	for index := range filters.RowCount {
		for pixel, weight := range filters.Row(index) {
			bank.groups[index/filterGroupSize][index%filterGroupSize][pixel] = int16(math.Round(float64(weight / bank.unit)))
		}
	}
	return bank
}

// ComputeResponses writes the inner product of image with each of the first len(responses) filters.
func (f *FilterBank) ComputeResponses(responses []float32, image []byte) {
	var integers [filterGroupSize]int32
	for index := range responses {
		if index%filterGroupSize == 0 {
			applyFilters(&integers, &f.groups[index/filterGroupSize], (*[Size]byte)(image))
		}
		responses[index] = f.unit * float32(integers[index%filterGroupSize])
	}
}

// AddImage adds each pixel of image to its element of sums.
func AddImage(sums *[Size]uint32, image []byte) { addImage(sums, (*[Size]byte)(image)) }

func applyFiltersPortable(responses *[filterGroupSize]int32, filters *filterGroup, image *[Size]byte) {
	for index := range filters {
		var sum int32
		for pixel, value := range image {
			sum += int32(filters[index][pixel]) * int32(value)
		}
		responses[index] = sum
	}
}

func addImagePortable(sums *[Size]uint32, image *[Size]byte) {
	for pixel, value := range image {
		sums[pixel] += uint32(value)
	}
}
