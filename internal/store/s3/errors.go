package s3

import (
	"errors"
	"net/http"
	"slices"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/errcode"
)

var remedies = map[errcode.Code]string{
	errcode.PermissionDenied:   "; check the credentials, the region and this machine's clock",
	errcode.FailedPrecondition: "; check the bucket's name and region, and that it exists",
	errcode.Unavailable:        "; check that the store is up and reachable",
}

// throttlingCodes ask for fewer requests, some of them with status 400.
var throttlingCodes = []string{"SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled"}

// getResponse returns the S3 error in err's chain. Its status code is 0 if no response arrived.
func getResponse(err error) minio.ErrorResponse {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response
}

// classifyError returns Unavailable exactly for the errors that are worth a retry.
func classifyError(err error) errcode.Code {
	response := getResponse(err)
	switch status := response.StatusCode; {
	case response.Code == minio.NoSuchKey:
		return errcode.NotFound
	case status == http.StatusInsufficientStorage:
		return errcode.NoSpace
	case status == http.StatusNotImplemented:
		return errcode.Unsupported
	case status == 0, status >= http.StatusInternalServerError, isThrottled(err), status == http.StatusRequestTimeout,
		response.Code == "RequestTimeout", response.Code == "XAmzContentSHA256Mismatch", response.Code == "IncompleteBody":
		return errcode.Unavailable
	case status == http.StatusForbidden, status == http.StatusUnauthorized, response.Code == "ExpiredToken":
		return errcode.PermissionDenied
	default:
		return errcode.FailedPrecondition
	}
}

// isThrottled reports whether the store asks for fewer requests.
func isThrottled(err error) bool {
	response := getResponse(err)
	return slices.Contains(throttlingCodes, response.Code) || response.StatusCode == http.StatusTooManyRequests
}
