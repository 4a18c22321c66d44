// Package pngurl embeds images in HTML pages.
package pngurl

import (
	"bytes"
	"encoding/base64"
	"html/template"
	"image"
	"image/png"
)

// Encode returns picture, which is not empty, as a PNG data URL.
func Encode(picture image.Image) template.URL {
	var encoded bytes.Buffer
	_ = png.Encode(&encoded, picture) // A buffer accepts every write.
	return template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(encoded.Bytes()))
}
