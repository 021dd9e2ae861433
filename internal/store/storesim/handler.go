package storesim

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	maxBodyBytes = 256 << 20
	listPageSize = 1000
	// objectETag can be constant, because a key has only one value.
	objectETag = `"0"`
)

// NewHandler serves objects as the only bucket of an S3 endpoint, with the requests that package s3 sends.
// It checks no signature. An error of class errcode.Busy becomes SlowDown.
func NewHandler(objects store.Store) http.Handler {
	h := handler{objects: objects}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		"GET /{bucket}/{key...}": h.getObject, "PUT /{bucket}/{key...}": h.putObject,
		"GET /{bucket}/{$}": h.listObjects, "POST /{bucket}/{$}": h.deleteObjects,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				writeError(writer, err)
			}
		})
	}
	return mux
}

type handler struct{ objects store.Store }

type errorDocument struct {
	XMLName xml.Name `xml:"Error"`
	Code    string
	Message string
}

func writeError(writer http.ResponseWriter, err error) {
	document := errorDocument{Code: "InternalError", Message: err.Error()}
	status := http.StatusInternalServerError
	switch {
	case errors.Is(err, errcode.NotFound):
		document.Code = "NoSuchKey"
		status = http.StatusNotFound
	case errors.Is(err, errcode.InvalidArgument):
		document.Code = "InvalidArgument"
		status = http.StatusBadRequest
	case errors.Is(err, errcode.Busy):
		document.Code = "SlowDown"
		status = http.StatusServiceUnavailable
	}
	writeDocument(writer, status, document)
}

func writeDocument(writer http.ResponseWriter, status int, document errorDocument) {
	writer.WriteHeader(status)
	_ = xml.NewEncoder(writer).Encode(document) // The client may be gone.
}

func (h handler) getObject(writer http.ResponseWriter, request *http.Request) error {
	var offset, last int64
	length := int64(store.ToEnd)
	if count, _ := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &offset, &last); count == 2 {
		length = last - offset + 1
	}
	data, err := h.objects.Get(request.Context(), request.PathValue("key"), offset, length)
	if err != nil {
		return err
	}
	end := offset + int64(len(data))
	if request.Header.Get("Range") != "" && len(data) == 0 {
		writeDocument(writer, http.StatusRequestedRangeNotSatisfiable, errorDocument{Code: "InvalidRange"})
		return nil
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	writer.Header().Set("ETag", objectETag)
	if request.Header.Get("Range") != "" {
		objectSize := "*"
		if int64(len(data)) != length {
			objectSize = strconv.FormatInt(end, 10)
		}
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", offset, end-1, objectSize))
		writer.WriteHeader(http.StatusPartialContent)
	}
	_, _ = writer.Write(data) // The client may be gone.
	return nil
}

func (h handler) putObject(writer http.ResponseWriter, request *http.Request) error {
	if request.ContentLength < 0 || request.ContentLength > maxBodyBytes {
		return errcode.InvalidArgument.Errorf("Content-Length is %d, expected 0 to %d", request.ContentLength,
			maxBodyBytes)
	}
	data := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(request.Body, data); err != nil {
		return err
	}
	writer.Header().Set("ETag", objectETag)
	return h.objects.Put(request.Context(), request.PathValue("key"), data)
}

func (h handler) listObjects(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	if query.Has("uploads") {
		_, _ = io.WriteString(writer, "<ListMultipartUploadsResult/>") // No request can start one.
		return nil
	}
	var result struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated bool
		Contents    []store.Object
	}
	for object, err := range h.objects.List(request.Context(), query.Get("prefix"), query.Get("start-after")) {
		if err != nil {
			return err
		}
		if len(result.Contents) == listPageSize {
			result.IsTruncated = true
			break
		}
		result.Contents = append(result.Contents, object)
	}
	return xml.NewEncoder(writer).Encode(result)
}

func (h handler) deleteObjects(writer http.ResponseWriter, request *http.Request) error {
	var document struct {
		Keys []string `xml:"Object>Key"`
	}
	if err := xml.NewDecoder(io.LimitReader(request.Body, maxBodyBytes)).Decode(&document); err != nil {
		return errcode.InvalidArgument.Errorf("decode the keys to delete: %w", err)
	}
	if err := h.objects.Delete(request.Context(), document.Keys); err != nil {
		return err
	}
	_, _ = io.WriteString(writer, "<DeleteResult/>") // The client may be gone.
	return nil
}
