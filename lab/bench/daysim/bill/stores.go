package bill

import "time"

// otherZones is the share of machines that are in another zone, when they are spread over three.
const otherZones = 2.0 / 3

type store struct {
	name    string
	charges func(period) []charge
}

func stores() []store {
	return []store{
		{"Mayfly", period.mayfly},
		{"plain S3", period.plainS3},
		{"S3 Express One Zone", period.express},
		{"ElastiCache in front of S3", period.elastiCache},
	}
}

func (p period) mayfly() []charge {
	requests := p.ClientReads + p.ClientWrites
	return []charge{
		{"instances' time", p.InstanceGBSeconds * p.TimeError * lambdaGBSecond},
		{"calls", p.Calls * callError * lambdaCall},
		{"the endpoint for calls", p.endpoint()},
		{"bucket: segments", p.SegmentPuts * (1 + putHedges) * s3Write},
		{"bucket: the log and its marks", p.logPuts() * s3Write},
		{"bucket: checkpoints", p.checkpointPuts() * s3Write},
		{"bucket: listings", p.lists() * s3Write},
		{"bucket: misses", p.MissGets * (1 + getHedges) * s3Read},
		{"bucket: recovery", p.RecoveryGets * s3Read},
		p.storage(s3GBHour),
		{"gateways", float64(p.gateways) * p.hours() * p.GatewayPrice},
		{"catalog, and its traffic between zones", catalogMembers*p.hours()*catalogMemberHour + requests*lookupGB*otherZones*crossZoneGB},
		{"the way in: agents' cores", p.movedGB() * agentCoreSecondsPerGB / time.Hour.Seconds() * coreHour},
	}
}

func (p period) endpoint() float64 {
	return (p.Calls+p.RefusedCalls)*callError*callGB*endpointGB + p.hours()*endpointHour
}

func (p period) plainS3() []charge {
	return []charge{
		{"writes", p.ClientWrites * s3Write},
		{"reads", p.ClientReads * s3Read},
		p.storage(s3GBHour),
	}
}

func (p period) express() []charge {
	return []charge{
		{"fees by the GB", p.WrittenGB*expressGBIn + p.ReadGB*expressGBOut},
		{"requests", p.ClientWrites*expressWrite + p.ClientReads*expressRead},
		p.storage(expressGBHour),
	}
}

// elastiCache keeps everything in S3 too, since a cache is not durable. It is granted Mayfly's
// share of hits, and nothing is charged for the software that would make it speak S3.
func (p period) elastiCache() []charge {
	var missed float64
	if p.ReadGB > 0 {
		missed = p.MissedGB / p.ReadGB
	}
	return []charge{
		{"nodes", elastiCacheGB * p.hours() * elastiCacheGBHour},
		{"S3's requests", p.ClientWrites*s3Write + missed*p.ClientReads*s3Read},
		p.storage(s3GBHour),
	}
}

func (p period) storage(gbHour float64) charge {
	return charge{"storage", p.storedGB * p.hours() * gbHour}
}

func (p period) avoidable() []charge {
	return []charge{
		{"a load balancer as the way in", p.movedGB() * balancerGB},
		{"pipelines spread over three zones", p.movedGB() * otherZones * crossZoneGB},
	}
}

func (p period) savings() []charge {
	return []charge{
		{"gateways paid by the minute", float64(p.gateways-p.gatewaysNow) * p.hours() * p.GatewayPrice},
		{"functions on Arm", p.InstanceGBSeconds * p.TimeError * (lambdaGBSecond - lambdaArmGBSecond)},
		{"public addresses in place of the endpoint", p.endpoint() - float64(p.gateways)*p.hours()*publicAddressHour},
		{"one segment for each stripe", (p.SegmentPuts - p.Stripes) * (1 + putHedges) * s3Write},
	}
}
