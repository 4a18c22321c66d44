//go:build !amd64 || purego

package imaging

var (
	countBins       = countBinsPortable
	resample        = resamplePortable
	quantize        = quantizePortable
	addTexture      = addTexturePortable
	addImage        = addImagePortable
	quantizeBands   = quantizeBandsPortable
	dequantizeBands = dequantizeBandsPortable
)

func prefetch([]byte) {}
