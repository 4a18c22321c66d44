//go:build !amd64 || purego

package imaging

var (
	resample   = resamplePortable
	quantize   = quantizePortable
	addTexture = addTexturePortable
)
