// Package yamlfile decodes the YAML files that users write, so that no part of one is silently ignored.
package yamlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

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
		return value, describeError(err)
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

var (
	unknownFieldPattern = regexp.MustCompile(`field (.*) not found in type \S+$`)
	wrongTypePattern    = regexp.MustCompile("cannot unmarshal !!(\\w+)(?: `(.*)`)? into (\\S+)$")
	nounsByTag          = map[string]string{"seq": "a list", "map": "a mapping"}
)

// describeError replaces the names of Go types in a decoding error.
func describeError(err error) error {
	typeError, isTypeError := errors.AsType[*yaml.TypeError](err)
	if !isTypeError {
		return err
	}
	var messages []string
	for _, message := range typeError.Errors {
		message = unknownFieldPattern.ReplaceAllString(message,
			"field $1 not found among the settings; check its spelling and indentation")
		if parts := wrongTypePattern.FindStringSubmatch(message); parts != nil {
			found := cmp.Or(nounsByTag[parts[1]], strconv.Quote(parts[2]))
			message = strings.TrimSuffix(message, parts[0]) + "found " + found + "; expected " + describeType(parts[3])
		}
		messages = append(messages, message)
	}
	return errors.New(strings.Join(messages, "\n"))
}

func describeType(name string) string {
	switch {
	case strings.HasPrefix(name, "[]"):
		return "a list, as in [a, b]"
	case strings.HasPrefix(name, "int") || strings.HasPrefix(name, "uint"):
		return "an integer"
	case strings.HasPrefix(name, "float"):
		return "a number, as in 1500.5"
	case name == "bool":
		return "true or false"
	case name == "string" || name == "schema.Type" || name == "schema.Kind" || name == "schema.Encoding":
		return "one value"
	}
	return "a mapping, as in {name: value}"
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
		isItemOrKey := node.Kind == yaml.SequenceNode || (node.Kind == yaml.MappingNode && index%2 == 0)
		if isItemOrKey && child.Tag == "!!null" && child.Value != "" {
			child.SetString(child.Value)
		}
		convertNullsToText(child)
	}
}
