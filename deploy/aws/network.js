// The VPC, and who may talk to whom in it.
//
// Object bytes are never billed for on their way: the bucket is behind a gateway endpoint, and
// pipelines use the gateways and functions of their own zone. Each zone that serves has a NAT gateway,
// which carries only small calls, such as those for secrets, DNS and logs. Functions have no route to it.
import { aws_ec2 as ec2 } from 'aws-cdk-lib';
import { Construct } from 'constructs';

export class Network extends Construct {
  constructor(scope, { cidr, zones }, servingZones) {
    super(scope, 'Network');
    const { PUBLIC, PRIVATE_WITH_EGRESS, PRIVATE_ISOLATED } = ec2.SubnetType;
    this.vpc = new ec2.Vpc(this, 'Vpc', {
      ipAddresses: ec2.IpAddresses.cidr(cidr),
      availabilityZones: zones,
      natGateways: servingZones.length,
      subnetConfiguration: [
        { name: 'Machines', subnetType: PRIVATE_WITH_EGRESS, cidrMask: 19 },
        { name: 'Functions', subnetType: PRIVATE_ISOLATED, cidrMask: 22 },
        { name: 'Catalog', subnetType: PRIVATE_WITH_EGRESS, cidrMask: 28 },
        { name: 'Nat', subnetType: PUBLIC, cidrMask: 28 },
      ],
      gatewayEndpoints: { S3: { service: ec2.GatewayVpcEndpointAwsService.S3 } },
    });
    const subnets = (subnetGroupName) => this.vpc.selectSubnets({ subnetGroupName }).subnets;
    this.machineSubnets = subnets('Machines').slice(0, servingZones.length);
    this.functionSubnets = subnets('Functions').slice(0, servingZones.length);
    this.catalogSubnets = subnets('Catalog');

    const lambda = this.vpc.addInterfaceEndpoint('Lambda', {
      service: ec2.InterfaceVpcEndpointAwsService.LAMBDA,
      subnets: { subnets: this.machineSubnets },
      open: false,
    });
    for (const subnet of this.machineSubnets) {
      lambda.connections.allowDefaultPortFrom(ec2.Peer.ipv4(subnet.ipv4CidrBlock));
    }

    const group = (name, allowAllOutbound = true) => new ec2.SecurityGroup(this, name, { vpc: this.vpc, allowAllOutbound });
    this.clients = group('Clients');
    this.operators = group('Operators');
    this.gateways = group('Gateways');
    this.members = group('Members');
    this.functions = group('Functions', false);

    const allow = (from, port, to) => to.connections.allowFrom(from, ec2.Port.tcp(port));
    allow(this.clients, 9000, this.gateways);
    allow(this.clients, 9601, this.clients); // for agents with --relay-listen :9601
    allow(this.operators, 9000, this.gateways);
    allow(this.operators, 9090, this.gateways);
    allow(this.gateways, 9400, this.gateways);
    allow(this.functions, 9500, this.gateways);
    allow(this.gateways, 2379, this.members);
    allow(this.members, 2379, this.members);
    allow(this.members, 2380, this.members);
    this.functions.connections.allowToAnyIpv4(ec2.Port.HTTPS, 'S3, the only place outside the VPC that their subnet has a route to');
  }
}
