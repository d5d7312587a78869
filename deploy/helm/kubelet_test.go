package helm

import (
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"mayfly/lab/cluster/labtest"
)

// cluster stands in for Kubernetes. Each pod is a process on a loopback address of its own, shut into a folder that
// holds the program, its volumes and an /etc/hosts with the Services' names. So its arguments stay as they
// were rendered, except that "every interface" becomes the pod's address.
type cluster struct {
	t         *testing.T
	manifests manifests
	dir, bin  string
	net       string // the first three numbers of every address
	pods      []*pod
}

type pod struct {
	name, ip, root, zone string
	labels               map[string]string
	template             podTemplate
	container            container
	claims               []string // where its persistent volumes are mounted
	process              *exec.Cmd
}

func newCluster(t *testing.T) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), bin: labtest.Bin(t), net: fmt.Sprintf("127.%d.252", 1+rand.IntN(250))}
	output(t, exec.Command("cp", filepath.Join(c.bin, "mayfly"), c.dir))
	return c
}

// schedule gives a workload its pods, which do not run yet.
func (c *cluster) schedule(workload string, count int) (pods []*pod) {
	m := c.manifests[workload]
	for i := range count {
		p := &pod{name: fmt.Sprintf("%s-%d", m.Metadata.Name, i), ip: fmt.Sprintf("%s.%d", c.net, 1+len(c.pods)), template: m.Spec.Template}
		p.root = filepath.Join(c.dir, p.name)
		p.zone = []string{"east", "west"}[i%2]
		p.container = p.template.Spec.Containers[0]
		p.labels = maps.Clone(p.template.Metadata.Labels)
		if m.Kind == "StatefulSet" {
			p.labels["statefulset.kubernetes.io/pod-name"] = p.name
		}
		for _, claim := range m.Spec.VolumeClaimTemplates {
			p.claims = append(p.claims, p.mountPath(claim.Metadata.Name))
		}
		c.pods = append(c.pods, p)
		pods = append(pods, p)
	}
	return pods
}

func (p *pod) mountPath(volume string) string {
	i := slices.IndexFunc(p.container.VolumeMounts, func(m struct{ Name, MountPath string }) bool { return m.Name == volume })
	return p.container.VolumeMounts[i].MountPath
}

// behind returns the pods that a Service's DNS name leads to.
func (c *cluster) behind(host string) (pods []*pod) {
	for _, m := range c.manifests {
		for _, p := range c.pods {
			if m.Kind == "Service" && host == hostOf(m) && selects(m.Spec.Selector, p.labels) {
				pods = append(pods, p)
			}
		}
	}
	return pods
}

func hostOf(service *manifest) string {
	return service.Metadata.Name + "." + service.Metadata.Namespace + ".svc"
}

// start runs a pod on a new disk, which has only its persistent volumes from before.
func (c *cluster) start(p *pod) {
	t := c.t
	for i, path := range p.claims {
		kept := fmt.Sprint(p.root, ".claim", i)
		if os.Rename(p.root+path, kept) != nil { // this is its first start
			must(t, os.Mkdir(kept, 0o700))
		}
	}
	must(t, os.RemoveAll(p.root))
	must(t, os.MkdirAll(p.root+"/etc", 0o700))
	for i, path := range p.claims {
		must(t, os.MkdirAll(filepath.Dir(p.root+path), 0o700))
		must(t, os.Rename(fmt.Sprint(p.root, ".claim", i), p.root+path))
	}
	must(t, os.Link(c.dir+"/mayfly", p.root+"/mayfly"))
	c.mount(p)

	var hosts strings.Builder
	for _, m := range c.manifests {
		for _, other := range c.behind(hostOf(m)) {
			if m.Kind == "Service" {
				fmt.Fprintln(&hosts, other.ip, hostOf(m))
			}
		}
	}
	must(t, os.WriteFile(p.root+"/etc/hosts", []byte(hosts.String()), 0o600))

	p.process = c.command(p, p.container.Args...)
	c.background(p.name, p.process)
}

// mount fills a pod's volumes. It also carries a changed Secret into a pod that runs.
func (c *cluster) mount(p *pod) {
	for _, v := range p.template.Spec.Volumes {
		dir := p.root + p.mountPath(v.Name)
		must(c.t, os.MkdirAll(dir, 0o700))
		if v.Secret == nil {
			continue
		}
		for key, value := range c.manifests["Secret/"+v.Secret.SecretName].Data {
			if v.Secret.Items == nil || slices.Contains(v.Secret.Items, struct{ Key string }{key}) {
				must(c.t, os.WriteFile(dir+"/new", value, 0o600))
				must(c.t, os.Rename(dir+"/new", filepath.Join(dir, key)))
			}
		}
	}
}

var everyInterface = regexp.MustCompile(`=:(\d+)$`)

// command prepares the image's program to run inside a pod, as `kubectl exec` would.
func (c *cluster) command(p *pod, args ...string) *exec.Cmd {
	variables := map[string]string{"AWS_EC2_METADATA_DISABLED": "true"}
	for _, from := range p.container.EnvFrom {
		for name, value := range c.manifests["Secret/"+from.SecretRef.Name].Data {
			variables[name] = string(value)
		}
	}
	for _, v := range p.container.Env {
		variables[v.Name] = v.Value
		if field := v.ValueFrom.FieldRef; field != nil {
			variables[v.Name] = map[string]string{"metadata.name": p.name, "status.podIP": p.ip, "metadata.labels['topology.kubernetes.io/zone']": p.zone}[field.FieldPath]
		}
		if secret := v.ValueFrom.SecretKeyRef; secret != nil {
			variables[v.Name] = string(c.manifests["Secret/"+secret.Name].Data[secret.Key])
		}
	}

	cmd := &exec.Cmd{Path: "/mayfly", Args: []string{"/mayfly"}, Dir: "/"}
	var references []string
	for name, value := range variables {
		cmd.Env = append(cmd.Env, everyInterface.ReplaceAllString(name+"="+value, "="+p.ip+":$1"))
		references = append(references, "$("+name+")", value)
	}
	for _, arg := range args {
		cmd.Args = append(cmd.Args, everyInterface.ReplaceAllString(strings.NewReplacer(references...).Replace(arg), "="+p.ip+":$1"))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Chroot: p.root, Cloneflags: syscall.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: 65532, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: 65532, HostID: os.Getgid(), Size: 1}},
	}
	return cmd
}

// background runs a process until the test ends, and shows its log if the test fails.
func (c *cluster) background(name string, cmd *exec.Cmd) {
	t := c.t
	log, err := os.CreateTemp(c.dir, name+"-*.log")
	must(t, err)
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	err = cmd.Start()
	if errors.Is(err, syscall.EPERM) && os.Geteuid() != 0 {
		t.Skip("this kernel lets only root shut a process into a folder")
	}
	must(t, err)
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended
		_ = cmd.Wait()
		if text, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("end of %s:\n%s", name, text[max(0, len(text)-2000):])
		}
	})
}

// prober, like the kubelet, checks no certificate.
var prober = &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
	DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
}}

var errNotReady = errors.New("the probe was answered, but not with 200")

// ask makes one probe. As in Kubernetes, one that is not defined passes.
func (p *pod) ask(probe *probe) error {
	if probe == nil {
		return nil
	}
	if probe.TCPSocket != nil {
		conn, err := net.Dial("tcp", fmt.Sprint(p.ip, ":", probe.TCPSocket.Port))
		if err != nil {
			return err
		}
		return conn.Close()
	}
	get := probe.HTTPGet
	answer, err := prober.Get(fmt.Sprint(map[string]string{"": "http", "HTTPS": "https"}[get.Scheme], "://", p.ip, ":", get.Port, get.Path))
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %w", p.name, errNotReady)
	}
	return nil
}

func (p *pod) alive() error { return p.ask(p.container.LivenessProbe) }

func (p *pod) ready() error {
	return errors.Join(p.ask(p.container.StartupProbe), p.ask(p.container.ReadinessProbe))
}

// exit waits for a pod's process to end by itself.
func (p *pod) exit(limit time.Duration) error {
	process := p.process
	defer time.AfterFunc(limit, func() { _ = process.Process.Kill() }).Stop()
	return process.Wait()
}
