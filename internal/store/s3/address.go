package s3

import (
	"cmp"
	"errors"
	"net/url"
	"os"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
)

const (
	// globalEndpoint stands for Amazon's endpoint in the bucket's region.
	globalEndpoint = "https://s3.amazonaws.com"
	defaultRegion  = "us-east-1"
)

var (
	bucketPattern = lazyregexp.New(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	regionPattern = lazyregexp.New(`^[\w.-]+$`)
	// amazonHostPattern matches the regional, dual-stack, FIPS and VPC endpoints, and captures their region.
	amazonHostPattern = lazyregexp.New(
		`(?:^|\.)s3(?:-fips)?[.-](?:dualstack\.)?([a-z]{2,}(?:-[a-z]+)+-\d+)` +
			`\.(?:vpce\.)?amazonaws\.(?:com|com\.cn|eu)$`)
	// virtualHostPattern matches the services that prefer or require the bucket's name in the host name.
	virtualHostPattern = lazyregexp.New(
		`^s3[.-].*amazonaws\.(?:com|com\.cn|eu)$|^storage\.googleapis\.com$|\.aliyuncs\.com$`)
)

// bucketAddress is where one endpoint serves a bucket.
type bucketAddress struct {
	url    url.URL
	region string
}

func checkBucketName(bucket string) error {
	if !bucketPattern.MatchString(bucket) || strings.Contains(bucket, "..") {
		return errcode.InvalidArgument.Errorf(
			"S3 bucket %q: expected 3 to 63 characters of a-z 0-9 . - with a letter or digit at each end", bucket)
	}
	return nil
}

// parseAddress keeps the host of endpoint unless it is globalEndpoint. region may be empty.
// Its errors do not quote endpoint, which may hold a password.
func parseAddress(endpoint, region, bucket string) (bucketAddress, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.User != nil || strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return bucketAddress{},
			errors.New("expected http://HOST[:PORT] or https://HOST[:PORT], without credentials or a path")
	}
	host := strings.ToLower(parsed.Host)
	host = strings.TrimSuffix(host, map[string]string{"http": ":80", "https": ":443"}[parsed.Scheme])
	if match := amazonHostPattern.FindStringSubmatch(host); match != nil {
		region = cmp.Or(region, match[1])
	}
	region = cmp.Or(region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), defaultRegion)
	if !regionPattern.MatchString(region) {
		return bucketAddress{}, errcode.InvalidArgument.Errorf("region %q: expected a name such as us-east-1", region)
	}
	if "https://"+host == globalEndpoint {
		host = getAmazonHost(region)
	}
	address := bucketAddress{url: url.URL{Scheme: parsed.Scheme, Host: host, Path: "/" + bucket}, region: region}
	// A wildcard certificate does not cover a bucket with a dot in its name.
	if virtualHostPattern.MatchString(host) && !strings.Contains(bucket, ".") {
		address.url.Host = bucket + "." + host
		address.url.Path = ""
	}
	return address, nil
}

// getAmazonHost returns the IPv4 endpoint of region, which VPC endpoints intercept.
func getAmazonHost(region string) string {
	switch {
	case strings.HasPrefix(region, "cn-"):
		return "s3." + region + ".amazonaws.com.cn"
	case strings.HasPrefix(region, "eusc-"):
		return "s3." + region + ".amazonaws.eu"
	default:
		return "s3." + region + ".amazonaws.com"
	}
}
