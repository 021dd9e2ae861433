package recipes_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

var selectorPattern = regexp.MustCompile(`\b(tine_\w+|up\b)(\{[^}]*\})?`)

func TestAlertRulesPassTheirUnitTests(t *testing.T) {
	t.Parallel()
	runScript(t, "../../deploy/monitoring", "promtool check config prometheus.yml; promtool test rules alerts_test.yml")
}

// prometheus is the base URL of a Prometheus server.
type prometheus string

// startPrometheus scrapes the cluster and evaluates the alert rules.
func (f fixture) startPrometheus() prometheus {
	configuration := "global: {scrape_interval: 1s, evaluation_interval: 1s}\nscrape_configs:\n"
	for _, role := range []string{devcluster.RoleServer, devcluster.RoleHost, devcluster.RoleGateway} {
		configuration += fmt.Sprintf(
			"- {job_name: tine-%s, static_configs: [{targets: ['%s']}]}\n", role, f.ListNodes(role)[0].MetricsAddress,
		)
	}
	configuration += "rule_files: ['" + getRepositoryRoot(f.t) + "/deploy/monitoring/alerts.yml']\n"
	require.NoError(f.t, os.WriteFile(
		filepath.Join(f.ScratchDirectory, "prometheus.yml"), []byte(configuration), 0o644,
	))

	// Another loopback address than the nodes' keeps the port free until Prometheus binds it.
	listener, err := net.Listen("tcp", "127.0.90.90:0")
	require.NoError(f.t, err)
	require.NoError(f.t, listener.Close())
	command := exec.CommandContext(
		f.t.Context(), "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=prometheus",
		"--web.listen-address="+listener.Addr().String(),
	)
	command.Dir = f.ScratchDirectory
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	return prometheus("http://" + listener.Addr().String())
}

func (p prometheus) countSeries(query string) (int, error) {
	response, err := http.PostForm(string(p)+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	var reply struct {
		Error string
		Data  struct{ Result []any }
	}
	if err := json.NewDecoder(response.Body).Decode(&reply); err != nil || reply.Error != "" {
		return 0, fmt.Errorf("query %s: %s (%v)", query, reply.Error, err) //nolint:errorlint // err may be nil.
	}
	return len(reply.Data.Result), nil
}

func (p prometheus) waitForSeries(t *testing.T, queries ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, query := range queries {
			count, err := p.countSeries(query)
			assert.NoError(t, err)
			assert.NotZero(t, count, "no series matches %s", query)
		}
	}, waitTimeout, pollInterval)
}

func TestMonitoringUsesExportedMetricsAndSeesAnOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.Options{
		ServerCount:     1,
		HostCount:       1,
		MinGatewayCount: 1,
		Store:           devcluster.StoreGarage,
		Grace:           4 * time.Second,
	})
	server := f.startPrometheus()
	// A metric with labels appears at its first event, so each kind of event happens once.
	f.runScript(`
		wait_until tine fork main job --name job; wait_until touch job/new; wait_until tine checkpoint job
		expect_status 1 tine fork missing
		url=$(tine dev status --dir cluster --json | jq -r '.nodes[] | select(.role == "gateway").url')
		token=$(tine token create --dir cluster --write '*')
		tine host drain
		TINE_ENDPOINT=$url TINE_TOKEN=$token expect_status 3 tine fork main --host host0
		tine host resume
		for node in store0 store1 store2; do tine dev kill --dir cluster $node; done
		if tine verify main; then exit 1; fi`)

	// The first sed joins the lines of each folded scalar.
	alertQueries := f.runScript(`sed -zE 's/ >-\n/\n/g; s/\n {10,}/ /g' $ROOT/deploy/monitoring/alerts.yml |
		sed -n 's/^ *expr: //p'`)
	panelQueries := f.runScript(`jq -r '.panels[].targets[]?.expr' $ROOT/deploy/monitoring/dashboard.json`)
	require.NotEmpty(t, alertQueries)
	require.NotEmpty(t, panelQueries)
	queries := strings.NewReplacer("$host", ".+", "$__rate_interval", "1m").Replace(alertQueries + "\n" + panelQueries)
	server.waitForSeries(t, selectorPattern.FindAllString(queries, -1)...)
	for query := range strings.Lines(queries) {
		_, err := server.countSeries(query)
		require.NoError(t, err)
	}

	f.runScript("tine dev kill --dir cluster server0")
	var alerts []string
	for _, name := range []string{"TineNoLeader", "TineServerDown", "TineHostDisconnected", "TineMountsReadOnly"} {
		alerts = append(alerts, fmt.Sprintf("ALERTS{alertname=%q}", name))
	}
	server.waitForSeries(t, append(alerts, "tine_gateway_control_contact_age_seconds > 1")...)
}

func TestEveryAlertHasARunbook(t *testing.T) {
	t.Parallel()
	root := getRepositoryRoot(t)
	anchors := strings.Fields(runScript(t, root, `sed -n 's/^##* //p' docs/operations.md | tr 'A-Z ' 'a-z-'`))
	links := strings.Fields(
		runScript(t, root, `sed -n 's/.*runbook_url: .*operations.md#//p' deploy/monitoring/alerts.yml`),
	)
	require.Equal(t, runScript(t, root, `grep -c -- '- alert:' deploy/monitoring/alerts.yml`), fmt.Sprint(len(links)))
	require.Subset(t, anchors, links)
}
