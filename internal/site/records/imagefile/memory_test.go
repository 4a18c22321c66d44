package imagefile

import (
	"bytes"
	"image"
	"image/png"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestDecodeWaitsForMemory(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, 10, 10))))
	shared := decoderMemory
	defer func() { decoderMemory = shared }()
	synctest.Test(t, func(t *testing.T) {
		decoderMemory = semaphore.NewWeighted(100)
		require.True(t, decoderMemory.TryAcquire(1))
		result := make(chan error, 1)
		go func() {
			_, err := Decode(encoded.Bytes(), 1)
			result <- err
		}()
		synctest.Wait()
		require.Empty(t, result)
		decoderMemory.Release(1)
		require.NoError(t, <-result)
		require.True(t, decoderMemory.TryAcquire(100))
	})
}
