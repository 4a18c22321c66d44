package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func makeBytes(random *rand.ChaCha8, size int) []byte {
	data := make([]byte, size)
	_, _ = random.Read(data) // It never fails.
	return data
}

func makeScalar(t *testing.T, uniformBytes []byte) *edwards25519.Scalar {
	scalar, err := edwards25519.NewScalar().SetUniformBytes(uniformBytes)
	require.NoError(t, err)
	return scalar
}

var portableVerifier = newPortableVerifier()

var validInput = func() Input {
	privateKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	return Input{privateKey.Public().(ed25519.PublicKey), nil, ed25519.Sign(privateKey, nil)}
}()

// compareVerifiers returns the result on which Verify and the standard library agree.
func compareVerifiers(t *testing.T, key, message, signature []byte) bool {
	expected := ed25519.Verify(key, message, signature)
	require.Equal(
		t,
		expected,
		Verify(key, message, signature),
		"key %x, message %x, signature %x",
		key,
		message,
		signature,
	)
	// The neighbors of a signature must not affect it.
	input := Input{key, message, signature}
	inputs := []Input{validInput, input, {}, {validInput.Key, []byte("other"), validInput.Signature}, input}
	for _, verify := range []func([]Input) []bool{VerifyEach, verifyWithTables, portableVerifier.verifySignatures} {
		require.Equal(t, []bool{true, expected, false, false, expected}, verify(inputs))
	}
	return expected
}

// listSmallOrderPoints returns the eight points whose order divides the cofactor.
func listSmallOrderPoints(t *testing.T) []*edwards25519.Point {
	encoded, err := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	require.NoError(t, err)
	generator, err := new(edwards25519.Point).SetBytes(encoded)
	require.NoError(t, err)
	points := []*edwards25519.Point{generator}
	for len(points) < 8 {
		points = append(points, new(edwards25519.Point).Add(points[len(points)-1], generator))
	}
	require.Equal(t, 1, points[7].Equal(edwards25519.NewIdentityPoint()))
	require.Equal(t, 0, points[3].Equal(edwards25519.NewIdentityPoint()))
	return points
}

func TestValidSignaturesPassAndEveryBitFlipFails(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for bit := range 8 * (ed25519.PublicKeySize + ed25519.SignatureSize + 1) {
		privateKey := ed25519.NewKeyFromSeed(makeBytes(random, ed25519.SeedSize))
		message := makeBytes(random, 1+bit%200)
		input := slices.Concat(privateKey.Public().(ed25519.PublicKey), ed25519.Sign(privateKey, message), message)
		key := input[:ed25519.PublicKeySize]
		signature := input[len(key) : len(key)+ed25519.SignatureSize]
		message = input[len(key)+len(signature):]
		require.True(t, compareVerifiers(t, key, message, signature))
		input[bit/8] ^= 1 << (bit % 8)
		require.False(t, compareVerifiers(t, key, message, signature))
	}
}

// A verifier that multiplies by the cofactor would accept all of these, and the standard library accepts
// about one in eight.
func TestComponentsOfSmallOrderAreTreatedAsByTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	counts := map[bool]int{}
	for _, keyComponent := range listSmallOrderPoints(t) {
		for _, commitmentComponent := range listSmallOrderPoints(t) {
			for range 8 {
				secret := makeScalar(t, makeBytes(random, 64))
				nonce := makeScalar(t, makeBytes(random, 64))
				key := new(edwards25519.Point).ScalarBaseMult(secret)
				key.Add(key, keyComponent)
				commitment := new(edwards25519.Point).ScalarBaseMult(nonce)
				commitment.Add(commitment, commitmentComponent)
				hash := sha512.Sum512(slices.Concat(commitment.Bytes(), key.Bytes()))
				response := edwards25519.NewScalar().MultiplyAdd(makeScalar(t, hash[:]), secret, nonce)
				counts[compareVerifiers(t, key.Bytes(), nil, slices.Concat(commitment.Bytes(), response.Bytes()))]++
			}
		}
	}
	require.InDelta(t, 64, counts[true], 30)
}

func TestNonCanonicalEncodingsAreTreatedAsByTheStandardLibrary(t *testing.T) {
	var encodings [][]byte
	for _, point := range listSmallOrderPoints(t) {
		encodings = append(encodings, point.Bytes())
	}
	// These have the y coordinates 0 and 1, plus the field's prime.
	for _, firstByte := range []byte{0xed, 0xee} {
		encodings = append(encodings, slices.Concat([]byte{firstByte}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, encoded := range slices.Clone(encodings) {
		flipped := bytes.Clone(encoded)
		flipped[len(flipped)-1] ^= 0x80
		encodings = append(encodings, flipped)
	}
	groupOrder, err := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	require.NoError(t, err)
	counts := map[bool]int{}
	for _, key := range encodings {
		for _, commitment := range encodings {
			counts[compareVerifiers(t, key, nil, slices.Concat(commitment, make([]byte, 32)))]++
			require.False(t, compareVerifiers(t, key, nil, slices.Concat(commitment, groupOrder)))
		}
	}
	require.Positive(t, counts[true])
	require.Positive(t, counts[false])
}

func checkEveryCarry[Point any](t *testing.T, v *verifier[Point]) {
	keyTable := v.buildTable(edwards25519.NewGeneratorPoint(), keyDigitBits)
	for value := range 256 {
		uniformBytes := make([]byte, 64)
		copy(uniformBytes, bytes.Repeat([]byte{byte(value)}, 31))
		uniformBytes[31] = 0x0f
		scalar := makeScalar(t, uniformBytes)
		var terms [termCount]term[Point]
		keyTable.selectTerms(terms[:keyTermCount], scalar)
		v.getBaseTable().selectTerms(terms[keyTermCount:], scalar)
		actual, err := v.sumTerms(terms)
		require.NoError(t, err)
		expected := new(edwards25519.Point).ScalarBaseMult(scalar.Add(scalar, scalar))
		require.Equal(t, expected.Bytes(), actual.Bytes())
	}
}

func TestTablesCarryThroughEveryDigit(t *testing.T) { checkEveryCarry(t, portableVerifier) }

func TestWrongSizesFail(t *testing.T) {
	require.False(t, Verify(nil, nil, make([]byte, ed25519.SignatureSize)))
	require.False(t, Verify(make([]byte, ed25519.PublicKeySize), nil, nil))
}

func BenchmarkVerify(b *testing.B) {
	const keyCount = 1000
	random := rand.NewChaCha8([32]byte{3})
	message := makeBytes(random, 250)
	var keys, signatures [][]byte
	for range keyCount {
		privateKey := ed25519.NewKeyFromSeed(makeBytes(random, ed25519.SeedSize))
		keys = append(keys, privateKey.Public().(ed25519.PublicKey))
		signatures = append(signatures, ed25519.Sign(privateKey, message))
	}
	for index := range keyCount {
		Verify(keys[index], message, signatures[index])
	}
	verifiers := map[string]func(ed25519.PublicKey, []byte, []byte) bool{"standard": ed25519.Verify, "tables": Verify}
	for name, verify := range verifiers {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				require.True(b, verify(keys[index%keyCount], message, signatures[index%keyCount]))
			}
		})
	}
	b.Run("sixteen", func(b *testing.B) {
		inputs := make([]Input, 16)
		for index := 0; b.Loop(); {
			for offset := range inputs {
				inputs[offset] = Input{keys[index%keyCount], message, signatures[index%keyCount]}
				index++
			}
			require.NotContains(b, VerifyEach(inputs), false)
		}
	})
}
