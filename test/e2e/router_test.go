package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const routerSchema = `{"name": "labs", "kind": "table", "one_row_per_patient": true, "label": "sepsis", "columns": [
	{"name": "age", "type": "integer", "min": 0, "max": 99}, {"name": "sepsis", "type": "category", "values": ["0", "1"]}]}`

// routedAlliance has nodes whose addresses do not resolve, so every connection of every member passes the router.
type routedAlliance struct {
	alliance
	routerAddress   string
	listenAddresses map[string]string
	stopRouter      func()
}

// restartRouter runs deploy/haproxy.cfg with its own address and server lines.
func (a *routedAlliance) restartRouter(t *testing.T) {
	executable, err := exec.LookPath("haproxy")
	if err != nil {
		executable, err = exec.LookPath("/usr/sbin/haproxy")
	}
	if err != nil && os.Getenv("CIRRUS_REQUIRE_HAPROXY") == "" {
		t.Skip("HAProxy is not installed")
	}
	template, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy/haproxy.cfg"))
	require.NoError(t, err)
	config := regexp.MustCompile(`(?m)^ +server .*\n`).ReplaceAllString(string(template), "")
	config = strings.Replace(config, "bind :443", "bind "+a.routerAddress, 1)
	for name, address := range a.listenAddresses {
		config += fmt.Sprintf(
			"server %[1]s.invalid.443.cirrus.internal %[2]s\nserver %[1]s.invalid %[2]s\n",
			name,
			address,
		)
	}
	a.stopRouter()
	// -n fits the connections into a low descriptor limit.
	a.stopRouter = startProcess(
		t,
		exec.Command(executable, "-db", "-n", "400", "-f", a.writeFile(t, "haproxy.cfg", config)),
	)
}

func (a *routedAlliance) routeProfile(t *testing.T, name string) {
	profile, err := profilestore.Load(a.getPath(name))
	require.NoError(t, err)
	profile.Router = a.routerAddress
	require.NoError(t, profilestore.Save(a.getPath(name), profile))
}

func (a *routedAlliance) startNode(t *testing.T, name string) (stop func()) {
	a.routeProfile(t, name)
	role, _, _ := strings.Cut(name, "-")
	return startServer(t, role, "--dir", a.getPath(name), "--listen", a.listenAddresses[name])
}

func (a *routedAlliance) joinMember(t *testing.T, name string, role protocol.Role) {
	path := a.getPath(name + ".invitation")
	a.runAsOperator(t, "invite", "--name", name, "--role", string(role), "--router", a.routerAddress, "--output", path)
	runCommand("cirrus", "join", "--invitation", path, "--dir", a.getPath(name)).requireExitStatus(t, 0)
}

func (a *routedAlliance) startSites(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 2)), []byte("age,sepsis\n")
	for range 30_000 {
		records = fmt.Appendf(records, "%d,%d\n", random.IntN(100), random.IntN(2))
	}
	inputPath := a.writeFile(t, "records.csv", string(records))
	results := make([]commandResult, siteCount)
	var fits sync.WaitGroup
	for index, site := range localcluster.ListSiteNames(siteCount) {
		a.joinMember(t, site, protocol.RoleSite)
		fits.Go(func() {
			results[index] = a.runAtSite(
				site,
				"train",
				"--table",
				"labs",
				"--input",
				inputPath,
				"--one-row-per-patient",
			)
		})
	}
	fits.Wait()
	for index, site := range localcluster.ListSiteNames(siteCount) {
		results[index].requireExitStatus(t, 0)
		startServer(t, "site", "run", "--dir", a.getPath(site))
	}
	require.Eventually(t, func() bool {
		return strings.Contains(a.runAtSite("site-1", "status").stdout, "ready to publish")
	}, waitTimeout, pollInterval)
}

func TestAllianceWorksThroughOnePortOfHAProxy(t *testing.T) {
	t.Parallel()
	a := &routedAlliance{alliance{t.TempDir()}, chooseAddress(t), map[string]string{}, func() {}}
	arguments := []string{"alliance", "init", "--dir", a.directory}
	for _, name := range []string{"coordinator-1", "coordinator-2", "coordinator-3", "storage-1", "storage-2", "storage-3"} {
		role, _, _ := strings.Cut(name, "-")
		arguments = append(arguments, "--"+role, name+".invalid:443")
		a.listenAddresses[name] = chooseAddress(t)
	}
	a.restartRouter(t)
	runCommand("cirrus", arguments...).requireExitStatus(t, 0)
	a.routeProfile(t, "operator")
	stopFunctions := map[string]func(){}
	for name := range a.listenAddresses {
		stopFunctions[name] = a.startNode(t, name)
	}
	a.waitUntilHealthy(t)
	a.runAsOperator(t, "add-table", "--schema", a.writeFile(t, "labs.json", routerSchema))
	a.startSites(t)
	a.joinMember(t, "reader", protocol.RoleReader)
	first := a.publishBatch(t, "site-1", "first")
	published := a.pullVersion(t, first.Version, "published")
	require.NotEmpty(t, published)

	// The members' profiles stay as they are when nodes are added.
	for _, name := range []string{"coordinator-4", "storage-4"} {
		role, _, _ := strings.Cut(name, "-")
		a.runAsOperator(t, "add-node", "--role", role, "--name", name, "--address", name+".invalid:443",
			"--output", a.getPath(name))
		a.listenAddresses[name] = chooseAddress(t)
		stopFunctions[name] = a.startNode(t, name)
	}
	a.restartRouter(t)
	a.waitUntilHealthy(t)
	// The reader is offline during the rotation, and follows through the router afterwards.
	a.runAsOperator(t, "rotate-keys")
	a.waitForOutdatedMembers(t, "reader")
	a.runAsOperator(t, "retire-keys", "--force")
	leader := a.waitUntilHealthy(t).Leader
	stopFunctions[leader]()
	stopFunctions["storage-1"]()
	a.publishBatch(t, "site-2", "second")
	require.Equal(t, published, a.pullVersion(t, first.Version, "published"))

	// Without a router in its profile, a member names the node's host, as if DNS gave the router's address for each.
	client, err := rpc.OpenClient(a.getPath("operator"))
	require.NoError(t, err)
	defer client.Close()
	client.Identity.Router = ""
	client.Identity.DialConnection = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return link.DialConnection(ctx, network, a.routerAddress)
	}
	for name, expected := range map[string]protocol.Code{
		"storage-2": "", "storage-4": "", "storage-1": protocol.CodeUnavailable, "unknown": protocol.CodeUnavailable,
	} {
		node := protocol.Node{Name: name, Address: name + ".invalid:443"}
		_, err := rpc.CallNode(t.Context(), client, node, protocol.GetStorageStatus, protocol.Empty{})
		require.Equal(t, expected, protocol.GetCode(err), "%s: %v", name, err)
		require.NotContains(t, fmt.Sprint(err), "another node answers")
	}
}
