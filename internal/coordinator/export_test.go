package coordinator

import "cirrus.example/cirrus/internal/transport/pki"

// GetIdentity lets a test intercept the server's connections.
func (s *Server) GetIdentity() *pki.Identity { return s.client.Identity }
