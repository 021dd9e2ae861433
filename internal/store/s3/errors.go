package s3

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

var errorHints = map[errcode.Code]string{
	errcode.PermissionDenied:   "; check the credentials, the region and this machine's clock",
	errcode.FailedPrecondition: "; check the bucket's name and region, and that it exists",
	errcode.NoSpace:            "; raise the bucket's quota, add disks to the store, or delete workspaces",
	errcode.Unavailable:        "; check that the store is up and reachable",
}

// throttlingCodes ask for fewer requests, some of them with status 400.
var throttlingCodes = []string{
	"SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
	"KMS.ThrottlingException",
}

// wrongBucketCodes say that the node's settings do not name the cluster's bucket.
var wrongBucketCodes = []string{
	codeNoSuchMarker, "NoSuchBucket", "InvalidBucketName", "PermanentRedirect", "AuthorizationHeaderMalformed",
	"IllegalLocationConstraintException", "InvalidRegion",
}

// quotaCodes are MinIO's and Ceph's codes for a full bucket.
var quotaCodes = []string{"XMinioAdminBucketQuotaExceeded", "QuotaExceeded"}

const (
	codeNoSuchKey    = "NoSuchKey"
	codeInvalidRange = "InvalidRange"
	// codeNoSuchMarker replaces codeNoSuchKey for the key of store.WithMarker.
	codeNoSuchMarker = "NoSuchMarker"
)

// responseError is an S3 error document, or the error of one key in a batch deletion.
type responseError struct {
	XMLName    xml.Name
	StatusCode int `xml:"-"`
	Code       string
	Message    string
	Key        string
}

// Error quotes the store's text, which may hold control characters.
func (e *responseError) Error() string {
	if e.Code == "" {
		return fmt.Sprintf("HTTP status %d", e.StatusCode)
	}
	return fmt.Sprintf("HTTP status %d: %.300q", e.StatusCode, e.Code+": "+e.Message)
}

func readResponseError(response *http.Response) error {
	result := &responseError{}
	_ = xml.NewDecoder(io.LimitReader(response.Body, maxErrorBytes)).Decode(result) // A proxy sends no code.
	result.StatusCode = response.StatusCode
	return result
}

// inferStatus returns a status for an error that came with status 200.
func inferStatus(code string) int {
	if code == "AccessDenied" {
		return http.StatusForbidden
	}
	return http.StatusInternalServerError
}

// getResponse returns the S3 error in err's chain. Its status code is 0 if no response arrived.
func getResponse(err error) *responseError {
	if response, isResponse := errors.AsType[*responseError](err); isResponse {
		return response
	}
	return &responseError{}
}

// classifyError returns Unavailable, which is worth a retry, unless err is a definite reply of S3. A status without an
// S3 code may be a proxy's, and says nothing about the store.
func classifyError(err error) errcode.Code {
	response := getResponse(err)
	switch status := response.StatusCode; {
	case response.Code == "", isThrottled(err):
		return errcode.Unavailable
	case response.Code == codeNoSuchKey:
		return errcode.NotFound
	case status == http.StatusInsufficientStorage, isQuotaExceeded(response):
		return errcode.NoSpace
	case status == http.StatusNotImplemented:
		return errcode.Unsupported
	case status == http.StatusForbidden, status == http.StatusUnauthorized,
		slices.Contains([]string{"ExpiredToken", "InvalidToken"}, response.Code):
		return errcode.PermissionDenied
	case slices.Contains(wrongBucketCodes, response.Code):
		return errcode.FailedPrecondition
	default:
		return errcode.Unavailable
	}
}

// isQuotaExceeded also reads the message, because Garage has no code for a full quota of bytes or of objects.
func isQuotaExceeded(response *responseError) bool {
	if response.Code == "AccessDenied" {
		return strings.Contains(response.Message, "quota is reached")
	}
	return slices.Contains(quotaCodes, response.Code)
}

// isLockTimeout reports whether MinIO has timed out inside a request, which it may have performed in part. The cause
// is overload, or that node's disk. S3 gives the same code, with status 400, for a client that stopped sending.
func isLockTimeout(err error) bool {
	response := getResponse(err)
	return response.Code == "RequestTimeout" && response.StatusCode == http.StatusServiceUnavailable
}

// isThrottled reports whether the store asks for fewer requests.
func isThrottled(err error) bool {
	response := getResponse(err)
	return slices.Contains(throttlingCodes, response.Code) || response.StatusCode == http.StatusTooManyRequests
}
