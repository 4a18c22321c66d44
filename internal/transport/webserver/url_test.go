package webserver

import (
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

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
