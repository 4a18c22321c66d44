package webserver

import (
	"crypto/x509"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentFirstLoadsAgreeOnOneToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	tokens := make([]Token, 8)
	var loads errgroup.Group
	for index := range tokens {
		loads.Go(func() (err error) {
			tokens[index], err = LoadToken(path)
			return err
		})
	}
	require.NoError(t, loads.Wait())
	require.Len(t, slices.Compact(tokens), 1)
}

func TestURLKeepsTheHostOfTheAddress(t *testing.T) {
	opened, err := Config{Address: "localhost:0"}.Listen()
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.listener.Close()) }()
	require.Regexp(t, `^http://localhost:[1-9]\d*$`, opened.URL)
}

func TestWildcardAddressTakesAHostOfTheCertificate(t *testing.T) {
	for expected, certificate := range map[string]*x509.Certificate{
		"pool.example": {DNSNames: []string{"localhost", "*.example", "pool.example"}},
		"192.0.2.1":    {IPAddresses: []net.IP{net.IPv6loopback, net.ParseIP("192.0.2.1")}},
		"localhost":    {DNSNames: []string{"*.example"}},
	} {
		require.Equal(t, expected, selectCertificateHost(certificate))
	}
}
