package api

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// limitRequestBytes rejects a longer body as errcode.InvalidArgument. Connect's own limit gives HTTP 429, which clients
// retry.
func limitRequestBytes(handler http.Handler, maxBytes int64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		limited := *request
		limited.Body = limitedBody{http.MaxBytesReader(writer, request.Body, maxBytes)}
		handler.ServeHTTP(writer, &limited)
	})
}

// limitedBody converts the error of an http.MaxBytesReader to one that Connect passes on.
type limitedBody struct{ io.ReadCloser }

func (b limitedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if exceeded, isExceeded := errors.AsType[*http.MaxBytesError](err); isExceeded {
		err = errcode.ToConnect(
			errcode.InvalidArgument.Errorf("the request exceeds its limit of %d bytes", exceeded.Limit))
	}
	return count, err
}

// limitDecompressedBytes is limitRequestBytes for a message's content in gzip, which is Connect's only compression.
func limitDecompressedBytes(maxBytes int64) connect.HandlerOption {
	return connect.WithCompression("gzip",
		func() connect.Decompressor { return &limitedDecompressor{maxBytes: maxBytes} },
		func() connect.Compressor { return gzip.NewWriter(io.Discard) })
}

type limitedDecompressor struct {
	limitedBody
	decoder  gzip.Reader
	maxBytes int64
}

func (d *limitedDecompressor) Reset(compressed io.Reader) error {
	d.limitedBody = limitedBody{http.MaxBytesReader(nil, &d.decoder, d.maxBytes)}
	return d.decoder.Reset(compressed)
}
