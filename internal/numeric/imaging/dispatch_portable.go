//go:build !amd64 || purego

package imaging

var (
	countBins         = countBinsPortable
	transformFeatures = transformFeaturesPortable
	resample          = resamplePortable
	quantize          = quantizePortable
	addTexture        = addTexturePortable
	addImage          = addImagePortable
	invertBlock       = invertBlockPortable
	quantizeBands     = quantizeBandsPortable
	combineBytes      = combineBytesPortable
	scaleNoise        = scaleNoisePortable
	shadeImage        = shadeImagePortable
	addNoise          = addNoisePortable
	shiftRows         = shiftRowsPortable
	transposeImage    = transposeImagePortable
	transformFixed    = transformFixedPortable
)

func prefetch([]byte) {}

func transformBytesVector([]float32, *[Size]byte, int) bool                 { return false }
func invertVector(*[Size]float32, []float32, int) bool                      { return false }
func quantizeBlockVector(*[RecordSize]byte, *[recordBlockSize]float32) bool { return false }
func dequantizeBlockVector(*integerBlock, *[RecordSize]byte) bool           { return false }
func (*Combiner) combineVector(int) bool                                    { return false }
