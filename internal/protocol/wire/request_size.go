package wire

import (
	"compress/gzip"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// WithRequestDecoding returns the options of a handler of the public API, which LimitRequestBytes must also wrap.
func WithRequestDecoding() connect.HandlerOption {
	return connect.WithHandlerOptions(
		limitDecompressedBytes(MaxRequestBytes),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			if spec.StreamType == connect.StreamTypeClient {
				return []connect.HandlerOption{connect.WithReadMaxBytes(MaxRequestBytes)}
			}
			return nil
		}),
		// Compressing for a local socket or a data centre's network costs more than it saves.
		connect.WithCompressMinBytes(1<<30),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
}

// LimitRequestBytes rejects a longer body as errcode.InvalidArgument. Connect's own limit gives HTTP 429, which clients
// retry.
func LimitRequestBytes(handler http.Handler, maxBytes int64) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == tinev1connect.HostServiceUploadProcedure {
			handler.ServeHTTP(writer, request) // WithRequestDecoding bounds each of its messages.
			return
		}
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

// limitDecompressedBytes is LimitRequestBytes for a message's content in gzip, which is Connect's only compression.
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

// NewHTTP2Config returns the settings of either end of a connection over the network.
func NewHTTP2Config(maxStreamCount int, pingDelay time.Duration) *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams: maxStreamCount, SendPingTimeout: pingDelay, PingTimeout: pingDelay,
		MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: connectionWindowBytes,
	}
}
