package devcluster

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/dir"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// LimitedStoreCommand is the subcommand of `tine dev` that calls ServeLimitedStore.
const LimitedStoreCommand = "serve-limited-store"

// limitedStore is the storeCluster of StoreLimited.
type limitedStore struct {
	binary string
	node   *Node
}

func openLimitedStore(binary string, node *Node) (storeCluster, error) {
	s := limitedStore{binary: binary, node: node}
	file := s.GetStoreConfig().CredentialsFile
	if _, err := os.Stat(file); err == nil {
		return s, nil
	}
	return s, backend.WriteCredentials(file, rand.Text(), rand.Text())
}

func (s limitedStore) GetStoreConfig() backend.Config {
	return backend.Config{
		Bucket: "tine", Region: "us-east-1", Endpoints: []string{"http://" + s.node.ListenAddress},
		CredentialsFile: filepath.Join(s.node.Directory, "credentials"),
	}
}

func (s limitedStore) PrepareNode(int) ([]string, error) {
	return []string{
		s.binary, "dev", LimitedStoreCommand, s.node.ListenAddress, s.node.DataDirectory,
		s.GetStoreConfig().CredentialsFile,
	}, nil
}

func (s limitedStore) Initialize(ctx context.Context) error {
	return backend.CheckEndpoints(ctx, s.GetStoreConfig())
}

// ServeLimitedStore serves directory as an S3 bucket of storesim.SmallCapacity until ctx ends.
// It checks no signature, so the access key id in credentialsFile is the secret that keeps other local users out.
func ServeLimitedStore(ctx context.Context, address, directory, credentialsFile string) error {
	credentials, err := os.ReadFile(credentialsFile)
	if err != nil {
		return err
	}
	contents, err := dir.Open(directory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	bucket := storesim.NewHandler(storesim.New(contents, storesim.SmallCapacity))
	server := &http.Server{
		ReadHeaderTimeout: time.Minute,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, scope, _ := strings.Cut(request.Header.Get("Authorization"), "Credential=")
			accessKeyID, _, _ := strings.Cut(scope, "/")
			if !strings.Contains(string(credentials), "\naws_access_key_id = "+accessKeyID+"\n") {
				writer.WriteHeader(http.StatusForbidden)
				return
			}
			bucket.ServeHTTP(writer, request)
		}),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })() // Serve reports the outcome.
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}
