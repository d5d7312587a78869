package bill

// US list prices, in dollars. None has been checked against a bill.
const (
	hoursInAMonth = 730

	lambdaGBSecond = 0.0000166667
	lambdaCall     = 0.20 / 1e6

	// S3 charges for a LIST as for a write, and nothing for a delete.
	s3GBHour = 0.023 / hoursInAMonth
	s3Write  = 0.005 / 1000
	s3Read   = 0.0004 / 1000

	expressGBHour = 0.11 / hoursInAMonth
	expressGBIn   = 0.0032
	expressGBOut  = 0.0006

	elastiCacheGBHour = 0.0155
	balancerGB        = 0.006
)

// These prices are from memory, as is a gateway's in Terms.
const (
	lambdaArmGBSecond = 0.0000133334

	expressWrite = 0.00113 / 1000
	expressRead  = 0.00003 / 1000

	crossZoneGB = 0.02
	// An interface endpoint carries the gateways' calls to Lambda. The one for S3 is free.
	endpointHour      = 0.01
	endpointGB        = 0.01
	publicAddressHour = 0.005
	// catalogMemberHour is for 4 cores, 16 GB and a small disk.
	catalogMemberHour = 0.20
	// coreHour is for a core of a pipeline's machine, which an agent takes from its tasks.
	coreHour = 0.05
)

// The machines that those prices are for. See docs/guide/scaling.md.
const (
	gatewayCores   = 8
	gatewayLink    = 25e9 / 8 // bytes a second, each way
	catalogMembers = 3
	// elastiCacheGB is Larkspur's hot set, with no replica and no reserve.
	elastiCacheGB = 3000
)
