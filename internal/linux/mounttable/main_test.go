package mounttable

import (
	"os"
	"testing"

	"github.com/nuvola-labs/tine/internal/linux/namespacetest"
)

func TestMain(m *testing.M) { os.Exit(namespacetest.RunInMountNamespace(m)) }
