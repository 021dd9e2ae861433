package s3

import (
	"sync"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// signerCache has the signer of the latest secret. A v4.Signer caches its derived key by access key id and date alone,
// so each secret needs its own. The zero value is ready.
type signerCache struct {
	mutex  sync.Mutex
	secret string
	signer *v4.Signer
}

func (c *signerCache) getSigner(secret string) *v4.Signer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.signer == nil || secret != c.secret {
		c.secret = secret
		c.signer = v4.NewSigner()
	}
	return c.signer
}
