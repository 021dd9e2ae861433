package s3

import (
	"encoding/json"
	"os"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/google/renameio/v2"
)

func writeCredentialsCopy(path string, value aws.Credentials) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o600)
}

func readCredentialsCopy(path string) (value aws.Credentials, isFound bool) {
	content, err := os.ReadFile(path)
	isFound = err == nil && json.Unmarshal(content, &value) == nil
	return value, isFound
}
