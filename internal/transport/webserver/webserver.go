// Package webserver serves callers that hold no alliance certificate, such as browsers and
// query engines. They authenticate with a token, and connect over TLS unless they are local.
package webserver

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const minTokenLength = 20

// Config is the address and the TLS files of a server.
type Config struct{ Address, CertificatePath, KeyPath string }

// Listener is an open port.
type Listener struct {
	// URL has the host of Config.Address, or of the certificate if that is a wildcard, and the bound port.
	URL string

	listener  net.Listener
	tlsConfig *tls.Config
}

// Listen opens the port. It refuses to expose tokens and data in plaintext to other machines.
func (c Config) Listen() (*Listener, error) {
	opened := new(Listener)
	scheme := "http"
	if c.CertificatePath != "" {
		certificate, err := tls.LoadX509KeyPair(c.CertificatePath, c.KeyPath)
		if err != nil {
			return nil, fmt.Errorf("load --tls-certificate and --tls-key: %w", err)
		}
		opened.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}}
		scheme = "https"
	}
	address, err := net.ResolveTCPAddr("tcp", c.Address)
	if err != nil {
		return nil, err
	}
	if opened.tlsConfig == nil && !address.IP.IsLoopback() {
		return nil, fmt.Errorf(
			"%s is reachable from other machines, so it requires --tls-certificate and --tls-key",
			c.Address,
		)
	}
	if opened.listener, err = net.ListenTCP("tcp", address); err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(c.Address) // It was resolved, so it is valid or empty.
	if address.IP == nil || address.IP.IsUnspecified() {
		host = selectCertificateHost(opened.tlsConfig.Certificates[0].Leaf)
	}
	port := strconv.Itoa(opened.listener.Addr().(*net.TCPAddr).Port)
	opened.URL = scheme + "://" + net.JoinHostPort(host, port)
	return opened, nil
}

// selectCertificateHost returns the first host of certificate that another machine can connect to, or localhost.
func selectCertificateHost(certificate *x509.Certificate) string {
	for _, name := range certificate.DNSNames {
		if name != "localhost" && !strings.HasPrefix(name, "*") {
			return name
		}
	}
	for _, address := range certificate.IPAddresses {
		if !address.IsLoopback() {
			return address.String()
		}
	}
	return "localhost"
}

// Serve answers requests until ctx ends, and closes the listener.
func (l *Listener) Serve(ctx context.Context, handler http.Handler) error {
	return rpc.Serve(ctx, l.listener, l.tlsConfig, handler)
}

// Token is the secret that grants access to a server.
type Token string

// LoadToken reads the token in the file at path, which it creates if necessary.
func LoadToken(path string) (Token, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = createToken(path); err == nil {
			content, err = os.ReadFile(path)
		}
	}
	token := Token(strings.TrimSpace(string(content)))
	if err == nil && len(token) < minTokenLength {
		err = fmt.Errorf(
			"the token in %s has fewer than %d characters; delete the file to get a new one",
			path,
			minTokenLength,
		)
	}
	return token, err
}

// createToken never replaces a file, so that concurrent commands agree on the first one's token.
func createToken(path string) error {
	temporaryPath := path + "." + rand.Text()
	if err := durable.WriteFileAsDirectoryOwner(temporaryPath, []byte(rand.Text())); err != nil {
		return err
	}
	err := os.Link(temporaryPath, path)
	if errors.Is(err, fs.ErrExist) {
		err = nil
	}
	return errors.Join(err, os.Remove(temporaryPath), durable.SyncDirectory(filepath.Dir(path)))
}

// Equal compares the token with candidate in constant time.
func (t Token) Equal(candidate string) bool {
	return subtle.ConstantTimeCompare([]byte(t), []byte(candidate)) == 1
}

// IsBearerOf reports whether request presents the token in its Authorization header.
func (t Token) IsBearerOf(request *http.Request) bool {
	return t.Equal(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
}
