package batch

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkipValidWordsStopsAtEveryInvalidCode(t *testing.T) {
	for maxCode := range 256 {
		for code := range 256 {
			codes := bytes.Repeat([]byte{byte(maxCode)}, 17)
			codes[8+code%8] = byte(code)
			require.Equal(t, code > maxCode, skipValidWords(codes, byte(maxCode)) == 8)
		}
	}
}
