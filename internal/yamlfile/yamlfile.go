// Package yamlfile decodes the YAML files that users write, so that no part of one is silently ignored.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v3"
)

// Read returns the content of the file at path, unless it has more than maxSize bytes.
func Read(path string, maxSize int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, int64(maxSize)+1))
	if len(content) > maxSize {
		err = fmt.Errorf("%s is larger than the limit of %d bytes", path, maxSize)
	}
	return content, errors.Join(err, file.Close())
}

// Decode refuses unknown fields and a second document. A list item or a key such as NULL is text.
// Empty content gives the zero value.
func Decode[Value any](content []byte) (value Value, _ error) {
	// Only a Decoder checks field names, and only a Node can be changed before it is decoded.
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(new(Value)); errors.Is(err, io.EOF) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	if hasFurtherDocument(decoder) {
		return value, errors.New(`the file has several documents, separated by "---"; put each in its own file`)
	}
	var root yaml.Node
	err := yaml.Unmarshal(content, &root)
	if err == nil {
		convertNullsToText(&root)
		err = root.Decode(&value)
	}
	return value, err
}

func hasFurtherDocument(decoder *yaml.Decoder) bool {
	for {
		var document any
		if err := decoder.Decode(&document); err != nil || document != nil {
			return !errors.Is(err, io.EOF)
		}
	}
}

// convertNullsToText keeps the list items and keys that the decoder would otherwise skip.
func convertNullsToText(node *yaml.Node) {
	for index, child := range node.Content {
		isItemOrKey := node.Kind == yaml.SequenceNode || node.Kind == yaml.MappingNode && index%2 == 0
		if isItemOrKey && child.Tag == "!!null" && child.Value != "" {
			child.SetString(child.Value)
		}
		convertNullsToText(child)
	}
}
