package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	dialTimeout = 3 * time.Second
	// A connection that is silent for pingDelay is pinged, and is closed after as long again.
	pingDelay = 5 * time.Second
	// maxGatewayConnections bounds the handshakes of a burst of first calls. With HTTP/2 one connection remains.
	maxGatewayConnections = 64
)

// gatewayTransport adds the token to each request, and sends it to one gateway until that fails.
type gatewayTransport struct {
	*http.Transport
	endpoints     []*url.URL
	authorization string
	// current is the index of the endpoint in use, modulo their number.
	current atomic.Uint64
}

// trimSetting removes what an editor or `$(cat FILE)` may leave around a value.
func trimSetting(text string) string { return strings.Trim(text, "\uFEFF \t\r\n") }

func newGatewayTransport(config Config) (*gatewayTransport, error) {
	token := trimSetting(cmp.Or(config.Token, os.Getenv("TINE_TOKEN")))
	t := &gatewayTransport{authorization: "Bearer " + token}
	for text := range strings.SplitSeq(config.Endpoint, ",") {
		endpoint, err := url.Parse(trimSetting(text))
		if err != nil || endpoint.Scheme != "https" || endpoint.Host == "" {
			return nil, errcode.InvalidArgument.Errorf("endpoint %q: expected a URL such as https://HOST:7420", text)
		}
		t.endpoints = append(t.endpoints, endpoint)
	}
	t.current.Store(rand.Uint64N(uint64(len(t.endpoints))))
	if token == "" {
		return nil, errcode.PermissionDenied.Errorf("a gateway needs a token: set TINE_TOKEN")
	}
	issuer, err := parseIssuer(token)
	if err != nil {
		return nil, errcode.PermissionDenied.Errorf(
			"the token is not one that `tine token create` printed, or is incomplete")
	}
	authorities, err := loadAuthorities(cmp.Or(config.CAFile, os.Getenv("TINE_CA_FILE")), issuer)
	t.Transport = &http.Transport{
		Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: 2 * pingDelay, ForceAttemptHTTP2: true, DisableCompression: true,
		HTTP2:           &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingDelay},
		MaxConnsPerHost: maxGatewayConnections, MaxIdleConnsPerHost: maxGatewayConnections,
		IdleConnTimeout: time.Minute,
	}
	return t, err
}

// parseIssuer returns the certificate of the CA that has signed token, from the header "x5c" of RFC 7515.
func parseIssuer(token string) (*x509.Certificate, error) {
	text, _, _ := strings.Cut(token, ".")
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	var header struct {
		Chain [][]byte `json:"x5c"`
	}
	if err := json.Unmarshal(encoded, &header); err != nil {
		return nil, err
	}
	if len(header.Chain) == 0 || !httpguts.ValidHeaderFieldValue(token) {
		return nil, errors.New("it has no certificate, or has a control character")
	}
	return x509.ParseCertificate(header.Chain[0])
}

// loadAuthorities returns only the CAs in the file at path, or with no path those of the system and issuer.
func loadAuthorities(path string, issuer *x509.Certificate) (*x509.CertPool, error) {
	if path == "" {
		authorities, _ := x509.SystemCertPool() // A container may have none.
		authorities = cmp.Or(authorities, x509.NewCertPool())
		authorities.AddCert(issuer)
		return authorities, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, errcode.InvalidArgument.Errorf("read the gateway's CA: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(trimSetting(string(content)))) {
		return nil, errcode.InvalidArgument.Errorf("CA file %s holds no PEM certificate", path)
	}
	return authorities, nil
}

func (t *gatewayTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	index := t.current.Load()
	endpoint := t.endpoints[index%uint64(len(t.endpoints))]
	request = request.Clone(request.Context())
	request.URL = endpoint.JoinPath("/", request.URL.Path)
	request.URL.Path = "/" + strings.TrimPrefix(request.URL.Path, "/")
	request.Host = ""
	request.Header.Set("Authorization", t.authorization)
	response, err := t.Transport.RoundTrip(request)
	if request.Context().Err() == nil && (err != nil || response.StatusCode == http.StatusServiceUnavailable) {
		t.current.CompareAndSwap(index, index+1)
	}
	return response, err
}

// newGatewayError is newTransportError for a gateway.
func (c *Client) newGatewayError(err error) *Error {
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return &Error{Code: PermissionDenied, cause: err, Message: "the gateway at " + c.config.Endpoint +
			" is not trusted: use a token of its cluster, or name its CA in TINE_CA_FILE: " + err.Error()}
	}
	return &Error{
		Code: Unavailable, cause: err,
		Message: "no response from the gateway at " + c.config.Endpoint + ": " + err.Error(),
	}
}

// hasOtherGateway reports whether a request that reached no gateway may reach the next.
func (c *Client) hasOtherGateway() bool { return strings.Contains(c.config.Endpoint, ",") }
