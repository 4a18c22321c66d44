package dashboard

import (
	"crypto/rand"
	"net/http"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"cirrus.example/cirrus/internal/format/digest"
)

const (
	sessionCookie   = "cirrus_session"
	maxSessionCount = 1000
)

// sessionSet is kept in memory, so that signing out also ends the session of a copied cookie. Its keys
// are digests, so the time of a lookup reveals nothing about a cookie.
type sessionSet struct {
	active *expirable.LRU[digest.Digest, struct{}]
}

func newSessionSet(lifetime time.Duration) sessionSet {
	return sessionSet{expirable.NewLRU[digest.Digest, struct{}](maxSessionCount, nil, lifetime)}
}

func getSessionKey(request *http.Request) digest.Digest {
	cookie, err := request.Cookie(sessionCookie)
	if err != nil {
		return digest.Digest{}
	}
	return digest.Sum([]byte(cookie.Value))
}

func (s sessionSet) isSignedIn(request *http.Request) bool {
	_, isActive := s.active.Get(getSessionKey(request))
	return isActive
}

func (s sessionSet) startSession(writer http.ResponseWriter, request *http.Request) {
	secret := rand.Text()
	s.active.Add(digest.Sum([]byte(secret)), struct{}{})
	setCookie(writer, request, secret)
}

func (s sessionSet) endSession(writer http.ResponseWriter, request *http.Request) {
	s.active.Remove(getSessionKey(request))
	setCookie(writer, request, "")
}

func setCookie(writer http.ResponseWriter, request *http.Request, secret string) {
	http.SetCookie(writer, &http.Cookie{
		Name: sessionCookie, Value: secret, HttpOnly: true, Secure: request.TLS != nil, SameSite: http.SameSiteLaxMode,
	})
	http.Redirect(writer, request, "/", http.StatusSeeOther)
}
