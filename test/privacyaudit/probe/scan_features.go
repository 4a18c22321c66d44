//go:build privacyaudit

package main

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/format/schema"
)

// addComponent adds features of one component of a scan generator that are comparable between
// fits. Its raw parameters are not: the order of components and the signs of loadings are arbitrary.
func (f features) addComponent(component map[any]any, plantedImage []byte) {
	prefix := fmt.Sprint("class ", component["label"], "/")
	weight := component["weight"].(float64)
	mean := component["mean"].([]any)
	f[prefix+"weight"] += weight
	f[prefix+"mean"] += projectOntoImage(mean, plantedImage)
	loadings, _ := component["loadings"].([]any)
	for loading := range slices.Chunk(loadings, len(mean)) {
		projection := projectOntoImage(loading, plantedImage)
		f[prefix+"variance"] += projection * projection
	}
}

// projectOntoImage correlates the pixels that end vector with image, centered on mid-gray.
func projectOntoImage(vector []any, image []byte) (projection float64) {
	for pixel, value := range vector[len(vector)-schema.ImageSize:] {
		projection += value.(float64) * (float64(image[pixel]) - 127.5)
	}
	return projection
}
