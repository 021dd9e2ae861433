package s3

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/nuvola-labs/tine/internal/base/version"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// maxDocumentBytes bounds an XML response. A page of 1,000 escaped keys of 1 KiB takes under 4 MiB.
	maxDocumentBytes = 16 << 20
	maxErrorBytes    = 64 << 10
	// bufferedBytes of a request's body may fit into the socket buffers of a server that has stopped.
	bufferedBytes = 512 << 10
)

// client sends the HTTP requests of one attempt to one endpoint. It never retries, and follows no redirect.
type client struct {
	store   *Store
	address bucketAddress
	// recordActivity is called whenever bytes move.
	recordActivity func()
	// reportEvent is nil for a probe, whose bytes are no progress.
	reportEvent func(store.Event)
}

// recordProgress notes bytes that are neither in a socket's buffer nor those of an error.
func (c *client) recordProgress() {
	if c.reportEvent != nil {
		c.store.limiter.RecordProgress()
		c.reportEvent(store.EventActive)
	}
}

// message is an HTTP request to an object, or to the bucket if key is empty.
type message struct {
	method string
	key    string
	query  url.Values
	header http.Header
	body   *requestBody
}

// payload is the content of a request, with the digests that the store checks.
type payload struct {
	data      []byte
	sha256Hex string
	md5Base64 string
}

var emptyPayload = newPayload(nil)

// newPayload computes an MD5 too: Object Lock and batch deletion need a checksum, and every store accepts this one.
func newPayload(data []byte) payload {
	sha256Digest := sha256.Sum256(data)
	md5Digest := md5.Sum(data)
	return payload{
		data: data, sha256Hex: hex.EncodeToString(sha256Digest[:]),
		md5Base64: base64.StdEncoding.EncodeToString(md5Digest[:]),
	}
}

// send returns a response with a 2xx status, whose body the caller must close. Other statuses are a *responseError.
func (c *client) send(ctx context.Context, m message) (*http.Response, error) {
	request, err := c.newRequest(ctx, m)
	if err != nil {
		return nil, err
	}
	response, err := c.store.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	c.recordActivity()
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		return nil, readResponseError(response)
	}
	response.Body = &responseBody{ReadCloser: response.Body, client: c}
	return response, nil
}

func (c *client) newRequest(ctx context.Context, m message) (*http.Request, error) {
	credentials, err := c.store.credentials.get(ctx)
	if err != nil {
		return nil, err
	}
	target := c.address.url
	target.Path += "/" + m.key
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	target.RawQuery = strings.ReplaceAll(m.query.Encode(), "+", "%20")
	request, err := http.NewRequestWithContext(ctx, m.method, target.String(), nil)
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, m.header)
	request.Header.Set("User-Agent", "tine/"+version.Get())
	content := emptyPayload
	if m.body != nil {
		content = m.body.payload
		request.Header.Set("Content-Md5", content.md5Base64)
	}
	if len(content.data) > 0 {
		request.ContentLength = int64(len(content.data))
		request.Body = io.NopCloser(m.body)
	}
	request.Header.Set("X-Amz-Content-Sha256", content.sha256Hex)
	signer := c.store.signers.getSigner(credentials.SecretAccessKey)
	err = signer.SignHTTP(ctx, credentials, request, content.sha256Hex, "s3", c.address.region, time.Now(),
		func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	return request, err
}

// receiveDocument sends m and decodes its response, whose root element must be rootName.
// S3 may report an error with status 200 once it has begun to respond, and a proxy may send anything.
func (c *client) receiveDocument(ctx context.Context, m message, rootName string, document any) error {
	response, err := c.send(ctx, m)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
	if err != nil {
		return err
	}
	return decodeDocument(content, rootName, document)
}

func decodeDocument(content []byte, rootName string, document any) error {
	var root responseError
	if err := xml.Unmarshal(content, &root); err != nil {
		return fmt.Errorf("expected a %s document: %w", rootName, err)
	}
	switch root.XMLName.Local {
	case rootName:
		return xml.Unmarshal(content, document)
	case "Error":
		root.StatusCode = inferStatus(root.Code)
		return &root
	default:
		return fmt.Errorf("expected a %s document, got %.64q", rootName, root.XMLName.Local)
	}
}

// requestBody reports its progress, and can be revoked, so that the transport never sends it after its attempt.
type requestBody struct {
	payload
	client *client

	mutex     sync.Mutex
	offset    int
	isRevoked bool
}

func (c *client) newBody(content payload) *requestBody {
	return &requestBody{payload: content, client: c}
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isRevoked {
		return 0, context.Canceled
	}
	if b.offset == len(b.data) {
		return 0, io.EOF
	}
	if b.offset > 0 {
		b.client.recordActivity()
	}
	if b.offset > bufferedBytes {
		b.client.recordProgress()
	}
	count := copy(buffer, b.data[b.offset:])
	b.offset += count
	return count, nil
}

// revoke reports whether the store may have received any of the body.
func (b *requestBody) revoke() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isRevoked = true
	return b.offset > 0 || len(b.data) == 0
}

// responseBody reports its progress.
type responseBody struct {
	io.ReadCloser
	client *client
	offset int
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.offset += count
	if count > 0 {
		b.client.recordActivity()
	}
	if count > 0 && b.offset > maxErrorBytes { // A shorter body may be an error, and else its call ends at once.
		b.client.recordProgress()
	}
	return count, err
}
