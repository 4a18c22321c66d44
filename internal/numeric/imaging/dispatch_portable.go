//go:build !amd64 || purego

package imaging

var (
	countBins       = countBinsPortable
	resample        = resamplePortable
	quantize        = quantizePortable
	addTexture      = addTexturePortable
	addImage        = addImagePortable
	invertBlock     = invertBlockPortable
	quantizeBands   = quantizeBandsPortable
	dequantizeBands = dequantizeBandsPortable
)

func prefetch([]byte) {}
