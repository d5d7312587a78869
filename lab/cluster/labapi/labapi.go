// Package labapi is the outside of a local cluster: the cluster.json that
// `mayfly up` writes, the messages of the lab API, and a client for it.
package labapi

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// ClusterFile is the name, inside a cluster's directory, of its description.
// The file exists only while the cluster serves requests.
const ClusterFile = "cluster.json"

// Cluster tells clients where a running cluster is and how to sign for it.
// S3[i] and Metrics[i] belong to the process named gateway-i, and Agents[i] to agent-i.
type Cluster struct {
	S3           []string          `json:"s3"`
	Region       string            `json:"region"`
	AccessKey    string            `json:"access_key"`
	SecretKey    string            `json:"secret_key"`
	AltAccessKey string            `json:"alt_access_key"`
	AltSecretKey string            `json:"alt_secret_key"`
	Dashboard    string            `json:"dashboard"`
	Metrics      []string          `json:"metrics"`
	Flags        map[string]string `json:"flags"`
	Lab          string            `json:"lab"`
	Backing      Backing           `json:"backing"`
	// Etcd and Lambda are where the gateways find the catalog and the scheduler.
	Etcd   []string `json:"etcd"`
	Lambda string   `json:"lambda"`
	// Agents are the S3 endpoints of the agents, if there are any. Agents[i] belongs to agent-i.
	Agents []string `json:"agents,omitempty"`
	// CA is the PEM file that vouches for the HTTPS ports, with --https.
	CA string `json:"ca,omitempty"`
}

// Backing locates the stand-in object server and the store's bucket in it.
type Backing struct {
	Endpoint  string `json:"endpoint"`
	Bucket    string `json:"bucket"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

// ReadCluster reads the description of the cluster that runs in dir.
func ReadCluster(dir string) (Cluster, error) {
	var cluster Cluster
	path := filepath.Join(dir, ClusterFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return cluster, err
	}
	if err := json.Unmarshal(data, &cluster); err != nil {
		return cluster, fmt.Errorf("%s: %w", path, err)
	}
	return cluster, nil
}

// Stats is counted by the stand-ins, never reported by the store. Counters run
// from the start of `mayfly up`, through any restart of a stand-in.
type Stats struct {
	Instances InstanceStats `json:"instances"`
	Backing   BackingStats  `json:"backing"`
	Nodes     NodeStats     `json:"nodes"`
	// Zones is nil if there is only one.
	Zones *ZoneStats `json:"zones,omitempty"`
}

// ZoneStats describes the borders between zones.
type ZoneStats struct {
	// CrossingBytes is all that passed between nodes of two zones, both ways, instances and agents included.
	CrossingBytes int64 `json:"crossing_bytes"`
}

// CrossingBytes is 0 if there is only one zone.
func (s Stats) CrossingBytes() int64 {
	if s.Zones == nil {
		return 0
	}
	return s.Zones.CrossingBytes
}

// NodeStats describes gateways, catalog members and the stand-ins themselves.
type NodeStats struct {
	// Crashes counts the endings that no fault caused. The node is restarted.
	Crashes int64 `json:"crashes"`
}

// InstanceStats describes the fleet. Alive and Running are gauges; BytesOut is
// what instances sent.
type InstanceStats struct {
	Alive           int64   `json:"alive"`
	Running         int64   `json:"running"`
	Invocations     int64   `json:"invocations"`
	ColdStarts      int64   `json:"cold_starts"`
	Reclaimed       int64   `json:"reclaimed"`
	Killed          int64   `json:"killed"`
	Duplicates      int64   `json:"duplicates"`
	BilledGBSeconds float64 `json:"billed_gb_seconds"`
	BytesIn         int64   `json:"bytes_in"`
	BytesOut        int64   `json:"bytes_out"`
	// ZombieCalls counts invocations that went to a function's second copy, and
	// CorruptedBuffers what instances sent with bits flipped.
	ZombieCalls      int64 `json:"zombie_calls"`
	CorruptedBuffers int64 `json:"corrupted_buffers"`
	// Resets counts the processes that exited by themselves, and ForgottenFlows the
	// connections that an instance tried to use after a forget fault.
	Resets         int64 `json:"resets"`
	ForgottenFlows int64 `json:"forgotten_flows"`
}

// BackingStats describes the object server. HEAD counts as a GET, and every write
// that is not a delete as a PUT. StoredBytes is a gauge.
type BackingStats struct {
	GetRequests    int64 `json:"get_requests"`
	PutRequests    int64 `json:"put_requests"`
	DeleteRequests int64 `json:"delete_requests"`
	ListRequests   int64 `json:"list_requests"`
	GetBytes       int64 `json:"get_bytes"`
	PutBytes       int64 `json:"put_bytes"`
	Throttled      int64 `json:"throttled"`
	StoredBytes    int64 `json:"stored_bytes"`
	// Of those requests, these are the commit log's: for entries, their copies, marks, and looks at whose bucket it is.
	LogPuts int64 `json:"log_puts"`
	LogGets int64 `json:"log_gets"`
	// Heads is how many of the other GETs are HEADs.
	Heads int64 `json:"heads"`
	// Overruns counts the PUTs that the server's own disk or processors made much later than it meant to.
	Overruns int64 `json:"overruns"`
	// These count the requests that met the faults Refused, Conflicts and Garbles.
	Refusals  int64 `json:"refusals"`
	Conflicts int64 `json:"conflicts"`
	Garbled   int64 `json:"garbled"`
}

// Role is a kind of process.
type Role string

// The roles in a cluster.
const (
	RoleInstance  Role = "instance"
	RoleGateway   Role = "gateway"
	RoleAgent     Role = "agent"
	RoleCatalog   Role = "catalog"
	RoleBacking   Role = "backing"
	RoleScheduler Role = "scheduler"
	RoleHost      Role = "host"
	// RoleZone is for faults alone. Its victims are named zone-0, zone-1 and so on.
	RoleZone Role = "zone"
)

// Process is one live process of the cluster.
type Process struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
	PID  int    `json:"pid"`
	// Zone is empty for the stand-ins, which are in none.
	Zone string `json:"zone,omitempty"`
}

// Action is what a fault does to its victims; docs/testing/lab.md describes each.
type Action string

// The actions. The last seven make the object server misbehave on a share of
// its requests.
const (
	Kill        Action = "kill"
	Pause       Action = "pause"
	Cut         Action = "cut"
	CutPeers    Action = "cut_peers"
	CutGateways Action = "cut_gateways"
	CutBucket   Action = "cut_bucket"
	// CutIn loses what other nodes send to the victim, and CutOut what it sends to them.
	CutIn  Action = "cut_in"
	CutOut Action = "cut_out"
	// CutClients loses what clients and agents send to a gateway, and LoseHangUps only their FINs and resets.
	CutClients  Action = "cut_clients"
	LoseHangUps Action = "lose_hang_ups"
	// Slow has a node run for only a Factor of each half second, or every invocation take DelayMS longer.
	Slow Action = "slow"
	// Refused has the object server answer the victim with 403.
	Refused Action = "refused"
	// Drain sends a gateway SIGTERM, and waits for it to end.
	Drain     Action = "drain"
	Duplicate Action = "duplicate"
	Corrupt   Action = "corrupt"
	Forget    Action = "forget"
	Throttle  Action = "throttle"
	Wipe      Action = "wipe"
	Rollback  Action = "rollback"
	Skew      Action = "skew"
	// WrongBucket kills a node, and starts it once with OtherBucket.
	WrongBucket Action = "wrong_bucket"

	Errors      Action = "errors"
	Resets      Action = "resets"
	Hangs       Action = "hangs"
	LostReplies Action = "lost_replies"
	// Conflicts hits only conditional writes.
	Conflicts Action = "conflicts"
	// These hit only PUTs to the store's own bucket.
	Garbles        Action = "garbles"
	DeniesSegments Action = "denies_segments"
)

// OtherBucket is what WrongBucket gives a node. It exists only if the caller has made it.
const OtherBucket = "other"

// All, as a Fault's Count, takes every live process of the role.
const All = -1

// Fault is the body of POST /faults.
type Fault struct {
	Role   Role   `json:"role"`
	Action Action `json:"action"`
	// Count victims are drawn at random (one, if left out), unless Names lists them.
	Count int      `json:"count,omitempty"`
	Names []string `json:"names,omitempty"`
	// OverS spreads the hits evenly over so many seconds.
	OverS float64 `json:"over_s,omitempty"`
	// ForS undoes each hit after so many seconds; with 0 it lasts until DELETE /faults.
	ForS float64 `json:"for_s,omitempty"`

	// Factor and TotalMBPerS are the arguments of Throttle. Factor is also that of a Slow node.
	Factor      float64 `json:"factor,omitempty"`
	TotalMBPerS float64 `json:"total_mb_s,omitempty"`
	// DelayMS is the argument of a Slow scheduler.
	DelayMS float64 `json:"delay_ms,omitempty"`
	// OwnOnly spares a linked bucket the cap of TotalMBPerS.
	OwnOnly bool `json:"own_only,omitempty"`
	// LinkedOnly spares the store's own bucket a Cut of the object server, or its misbehaviour.
	LinkedOnly bool `json:"linked_only,omitempty"`
	// ByS is how many seconds Skew puts a clock ahead; it may be negative.
	ByS int64 `json:"by_s,omitempty"`
	// Rate is the share of requests, up to 1, that a misbehaving object server hits.
	Rate float64 `json:"rate,omitempty"`
}

// Victims is the answer to POST /faults.
type Victims struct {
	Victims []string `json:"victims"`
}
