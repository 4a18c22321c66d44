//go:build !amd64 || purego

package imaging

var (
	countBins    = countBinsPortable
	resample     = resamplePortable
	quantize     = quantizePortable
	addTexture   = addTexturePortable
	addImage     = addImagePortable
	applyFilters = applyFiltersPortable
)

func prefetch([]byte) {}
