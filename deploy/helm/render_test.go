// Package helm tests the chart without a Kubernetes cluster.
package helm

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"
)

// manifest has the fields that the tests read, of every kind of object.
type manifest struct {
	Kind     string
	Metadata metadata
	Data     map[string][]byte
	Spec     struct {
		Replicas              int
		Selector              map[string]any
		Template              podTemplate
		VolumeClaimTemplates  []struct{ Metadata metadata }
		MaxUnavailable        int
		ClusterIP             string
		InternalTrafficPolicy string

		PublishNotReadyAddresses bool
	}
}

type metadata struct {
	Name, Namespace string
	Labels          map[string]string
}

type podTemplate struct {
	Metadata metadata
	Spec     struct {
		Containers                    []container
		Volumes                       []volume
		HostNetwork                   bool
		TerminationGracePeriodSeconds int
		TopologySpreadConstraints     []struct{ TopologyKey, WhenUnsatisfiable string }
	}
}

type container struct {
	Args    []string
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Env     []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef     *struct{ FieldPath string }
			SecretKeyRef *struct{ Name, Key string }
		}
	}
	VolumeMounts []struct{ Name, MountPath string }

	StartupProbe, ReadinessProbe, LivenessProbe *probe
}

type volume struct {
	Name   string
	Secret *struct {
		SecretName string
		Items      []struct{ Key string }
	}
}

type probe struct {
	TCPSocket *struct{ Port int }
	HTTPGet   *struct {
		Scheme, Path string
		Port         int
	}
}

// manifests are found by "KIND/NAME".
type manifests map[string]*manifest

func (all manifests) add(t *testing.T, text string) {
	for document := range strings.SplitSeq(text, "---\n") {
		var m manifest
		_, err := yaml.YAMLToJSONStrict([]byte(document)) // it finds a key that is given twice
		must(t, err)
		must(t, yaml.Unmarshal([]byte(document), &m))
		if m.Kind != "" {
			all[m.Kind+"/"+m.Metadata.Name] = &m
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func output(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\n%s%s", cmd, err, out, &stderr)
	}
	return string(out)
}

// helm runs on the chart, with the values that have no default.
func helm(t *testing.T, args ...string) *exec.Cmd {
	bin := strings.TrimSpace(output(t, exec.Command("../../.ci/current-clients", "tools.txt")))
	cmd := exec.Command(filepath.Join(bin, "helm"), slices.Concat(args[:1], []string{"--set=image=mayfly:latest,bucket=store"}, args[1:], []string{"./mayfly"})...)
	cmd.Env = []string{"HOME=" + t.TempDir()} // and so no cluster of the developer's
	return cmd
}

// render gives what the guide's commands would create.
func render(t *testing.T, flags ...string) manifests {
	all := manifests{}
	all.add(t, output(t, helm(t, append([]string{"template", "mayfly", "--namespace=mayfly"}, flags...)...)))
	all.add(t, output(t, exec.Command("./new-secrets", "mayfly", "mayfly")))
	return all
}

func TestLint(t *testing.T) {
	output(t, helm(t, "lint", "--strict"))
}

func TestBadValuesAreRefusedByName(t *testing.T) {
	for value, name := range map[string]string{
		"bucket=": "bucket", "image=": "image", "gateways.replica=3": "replica", "gateways.replicas=1": "replicas",
		"bucketOwner=12345": "bucketOwner", "agents.pod.hostNetwork=true": "hostNetwork",
	} {
		said, err := helm(t, "template", "--set="+value).CombinedOutput()
		if err == nil || !strings.Contains(string(said), name) {
			t.Errorf("%s: %v: %.300s", value, err, said)
		}
	}
}

func TestMembersAndGatewaysAreSpreadAndLeaveOneAtATime(t *testing.T) {
	all := render(t)
	for name, rule := range map[string]string{"StatefulSet/mayfly-member": "DoNotSchedule", "Deployment/mayfly-gateway": "ScheduleAnyway"} {
		workload := all[name]
		if spread := workload.Spec.Template.Spec.TopologySpreadConstraints[0]; spread.TopologyKey != "topology.kubernetes.io/zone" || spread.WhenUnsatisfiable != rule {
			t.Errorf("%s is spread by %+v", name, spread)
		}
		budget := all["PodDisruptionBudget/"+workload.Metadata.Name].Spec
		for other, m := range all {
			if selects(budget.Selector, m.Spec.Template.Metadata.Labels) != (other == name) || budget.MaxUnavailable != 1 {
				t.Errorf("the budget of %s is wrong for %s", name, other)
			}
		}
	}
	if grace := all["Deployment/mayfly-gateway"].Spec.Template.Spec.TerminationGracePeriodSeconds; grace < 35+10+30 {
		t.Errorf("a gateway would be killed after %d s, while it drains", grace)
	}
}

func TestAgentsServeOnlyTheirNodeAndHoldNoSecretOfTheStore(t *testing.T) {
	all := render(t, "--set=credentialsSecret=aws")
	if policy := all["Service/mayfly-agent"].Spec.InternalTrafficPolicy; policy != "Local" {
		t.Errorf("plain HTTP would leave the node: the policy is %q", policy)
	}
	pod := all["DaemonSet/mayfly-agent"].Spec.Template
	text, err := yaml.Marshal(pod)
	must(t, err)
	for name, m := range all {
		if m.Kind == "Secret" && m.Metadata.Name != "mayfly-agent" && bytes.Contains(text, []byte(m.Metadata.Name)) {
			t.Errorf("every node could read %s", name)
		}
	}
	if pod.Spec.HostNetwork || pod.Spec.Containers[0].EnvFrom != nil {
		t.Errorf("an agent has the node's network or the bucket's credentials:\n%s", text)
	}
}

func TestHostsAreOffByDefaultAndHoldOnlyTheirOwnSecret(t *testing.T) {
	if render(t)["DaemonSet/mayfly-host"] != nil {
		t.Error("hosts run by default")
	}
	all := render(t, "--set=credentialsSecret=aws,hosts.enabled=true")
	pod := all["DaemonSet/mayfly-host"].Spec.Template
	text, err := yaml.Marshal(pod)
	must(t, err)
	for name, m := range all {
		if m.Kind == "Secret" && bytes.Contains(text, []byte(m.Metadata.Name)) != (name == "Secret/mayfly-host") {
			t.Errorf("a host has the wrong access to %s", name)
		}
	}
	if pod.Spec.HostNetwork || pod.Spec.Containers[0].EnvFrom != nil {
		t.Errorf("a host has the node's network or the bucket's credentials:\n%s", text)
	}
}

func TestAStoppedReleaseRunsNoMemberAndNoGateway(t *testing.T) {
	for name, m := range render(t, "--set=stopped=true") {
		if m.Spec.Replicas != 0 {
			t.Errorf("%s has %d replicas", name, m.Spec.Replicas)
		}
	}
}

// selects takes a Service's selector, or one with matchLabels.
func selects(selector map[string]any, labels map[string]string) bool {
	if inner, ok := selector["matchLabels"].(map[string]any); ok {
		selector = inner
	}
	for name, value := range selector {
		if labels[name] != value {
			return false
		}
	}
	return len(selector) > 0
}
