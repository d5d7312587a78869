// A whole Mayfly deployment, as docs/guide/deploy.md describes it. It has never been run on AWS.
//
// The functions are not in it, because a stack holds at most 500 resources. Its output Provision is
// the command that creates them. docs/guide/stack.md lists the options.
import {
  CfnOutput, Duration, RemovalPolicy, Stack, aws_autoscaling as autoscaling, aws_cloudwatch as cloudwatch, aws_ec2 as ec2, aws_iam as iam,
  aws_kms as kms, aws_logs as logs, aws_route53 as route53, aws_s3 as s3, aws_secretsmanager as secrets,
} from 'aws-cdk-lib';
import { Machines, allow } from './machines.js';
import { Network } from './network.js';

// A gateway serves on for this long after SIGTERM. That covers a round of machine.sh, which takes
// it out of DNS, and the record's time to live.
const drainDelay = '30s';
// A leaving machine lives for this long: a round of machine.sh, the unit's 75 s, and its last logs.
const lastSeconds = 120;
// A link passes on its clients' reads of these settings, and S3 has a right for each.
const settingsOfABucket = [
  'AccelerateConfiguration', 'AnalyticsConfiguration', 'BucketAbac', 'BucketAcl', 'BucketCORS', 'BucketLogging', 'BucketMetadataTableConfiguration',
  'BucketNotification', 'BucketObjectLockConfiguration', 'BucketOwnershipControls', 'BucketPolicy', 'BucketPolicyStatus', 'BucketPublicAccessBlock',
  'BucketRequestPayment', 'BucketTagging', 'BucketVersioning', 'BucketWebsite', 'EncryptionConfiguration', 'IntelligentTieringConfiguration',
  'InventoryConfiguration', 'LifecycleConfiguration', 'MetricsConfiguration', 'ReplicationConfiguration',
];

export class MayflyStack extends Stack {
  constructor(scope, options) {
    if (new Set(options.zones).size !== 3) {
      throw new Error('give three zones, one for each catalog member');
    }
    if (options.linkedBuckets.some((link) => link.secret_key)) {
      throw new Error("a linked bucket's secret_key would be readable in the template: let the gateways' role use the bucket instead");
    }
    if (!/^arn:[\w-]+:secretsmanager:[\w:/+=.@-]+$/.test(options.tlsSecret ?? '')) {
      throw new Error('set tlsSecret to the full ARN of a secret that holds a certificate for dnsName and its key: data, keys and the '
        + 'admin password must not travel in the clear. docs/guide/stack.md shows how to make one');
    }
    super(scope, options.name, { env: { region: options.zones[0].slice(0, -1) }, tags: { 'mayfly:fleet': options.name } });
    this.options = options;
    this.functionArns = `arn:${this.partition}:lambda:${this.region}:${this.account}:function:${options.name}-*`;

    // oneZone saves four gateways and two NAT gateways, and loads nothing into other zones. It is off because the store then does not
    // serve while the first zone is down. Set it if all pipelines run there. A cdk.json without it is of a stack that has one zone. See journal/zones.md.
    this.zoned = options.oneZone === false;
    this.network = new Network(this, options, this.zoned ? options.zones : options.zones.slice(0, 1));
    // Two options are off by default, because each names something that only the operator has. No gain was measured, since
    // the stack has never run on AWS. See journal/their-account.md.
    //   kmsKey gains a key that you can audit and disable. Set it if S3's own keys are not enough for your auditors.
    //   linkedBuckets gains plain files at the same endpoint. Set it for inputs and results (journal/linked-buckets.md).
    this.key = options.kmsKey && kms.Key.fromKeyArn(this, 'Key', options.kmsKey);
    this.bucket = new s3.Bucket(this, 'Bucket', {
      blockPublicAccess: s3.BlockPublicAccess.BLOCK_ALL,
      enforceSSL: true,
      removalPolicy: RemovalPolicy.RETAIN,
      ...(this.key ? { encryptionKey: this.key, bucketKeyEnabled: true } : { encryption: s3.BucketEncryption.S3_MANAGED }),
    });
    this.clusterSecret = this.randomSecret('ClusterSecret');
    this.nodeLog = new logs.LogGroup(this, 'NodeLog', { retention: logs.RetentionDays.ONE_MONTH });
    this.settings = { 'backing-bucket': this.bucket.bucketName, 'backing-owner': this.account, region: this.region, 'internal-tls': true, 'log-format': 'json' };

    const [memberRole, gatewayRole] = ['MemberRole', 'GatewayRole'].map((id) => this.nodeRole(id));
    // Whoever else changes the bucket, as a restore in place does, loses writes that the nodes have acknowledged.
    this.bucket.addToResourcePolicy(new iam.PolicyStatement({
      effect: iam.Effect.DENY,
      principals: [new iam.AnyPrincipal()],
      actions: ['s3:PutObject', 's3:DeleteObject', 's3:DeleteObjectVersion', 's3:ReplicateObject', 's3:ReplicateDelete'],
      resources: [this.bucket.arnForObjects('*')],
      conditions: { ArnNotEquals: { 'aws:PrincipalArn': [memberRole.roleArn, gatewayRole.roleArn] } },
    }));

    const members = this.addCatalog(memberRole);
    this.addScaling(this.addGateways(gatewayRole, members));
    this.addFunctionRights();

    this.output('BucketName', this.bucket.bucketName);
    this.output('PipelinesSubnet', idsOf(this.network.machineSubnets).join(','));
    this.output('ClientsGroup', this.network.clients.securityGroupId);
    this.output('OperatorsGroup', this.network.operators.securityGroupId);
  }

  // Each member is a group of one machine, which takes over the member's network interface. So its
  // address never changes, and two processes can never have its name at once.
  addCatalog(role) {
    const members = this.network.catalogSubnets.map((subnet, i) => ({ name: 'abc'[i], subnet, address: tenthAddress(subnet), group: null }));
    const peers = members.map((member) => `${member.name}=${member.address}:2380`).join(',');
    let previous = this.network.vpc;
    for (const member of members) {
      const card = new ec2.CfnNetworkInterface(this, `Address-${member.name}`, {
        subnetId: member.subnet.subnetId, privateIpAddress: member.address, groupSet: [this.network.members.securityGroupId],
      });
      member.group = new Machines(this, `Member-${member.name}`, {
        kind: 'catalog', role, type: this.options.memberType, dist: this.options.dist, diskGiB: 40,
        logs: { '/var/log/mayfly.log': this.nodeLog },
        files: { 'cluster.json': { ...this.settings, name: member.name, members: peers } },
        variables: { CLUSTER_SECRET: this.clusterSecret.secretArn },
        launch: { networkInterfaces: [{ deviceIndex: 0, networkInterfaceId: card.ref }] },
        group: { minSize: '1', maxSize: '1', availabilityZones: [member.subnet.availabilityZone] },
      }).group;
      // An update must not replace two at once, or the catalog would have to be rebuilt.
      member.group.node.addDependency(previous);
      previous = member.group;
    }
    return members;
  }

  addGateways(role, members) {
    const { backupBuckets = [], dnsName, linkedBuckets, name, tlsSecret } = this.options;
    allow(role, ['lambda:InvokeFunction'], [this.functionArns]);
    allow(role, ['cloudwatch:PutMetricData'], ['*'], { StringEquals: { 'cloudwatch:namespace': 'Mayfly' } });
    for (const link of linkedBuckets.filter((link) => !link.endpoint && !link.anonymous)) {
      this.allowLinkedBucket(role, link);
    }
    for (const bucket of backupBuckets.map((backup) => this.bucketArn(backup))) {
      allowStore(role, bucket, `${bucket}/*`);
      this.allowKeysOf(role, bucket, ['kms:Decrypt', 'kms:GenerateDataKey']);
    }

    const zone = new route53.PrivateHostedZone(this, 'Zone', { zoneName: dnsName, vpc: this.network.vpc });
    allow(role, ['route53:ChangeResourceRecordSets'], [zone.hostedZoneArn], {
      'ForAllValues:StringEquals': { 'route53:ChangeResourceRecordSetsRecordTypes': ['A'], 'route53:ChangeResourceRecordSetsActions': ['UPSERT'] },
    });

    const password = this.randomSecret('AdminPassword');
    const users = this.randomSecret('Users', {
      secretStringTemplate: JSON.stringify({ name: 'pipelines', access_key: 'pipelines' }), generateStringKey: 'secret_key',
    });
    allow(role, ['secretsmanager:GetSecretValue'], [password.secretArn, users.secretArn, tlsSecret]);

    const settings = {
      ...this.settings,
      etcd: members.map((member) => `${member.address}:2379`),
      'function-prefix': name, 'max-instances': this.options.maxInstances, 'drain-delay': drainDelay, 'users-file': '/etc/mayfly/users.json',
      'tls-cert': '/etc/mayfly/tls.pem', 'tls-key': '/etc/mayfly/tls.pem',
      ...(this.zoned && { zones: this.options.zones }),
      ...(linkedBuckets.length > 0 && { 'linked-buckets': '/etc/mayfly/linked.json' }),
      ...this.options.gatewaySettings,
    };
    const accessLog = new logs.LogGroup(this, 'AccessLog', { retention: logs.RetentionDays.ONE_YEAR });
    // The group keeps the zones even, so each has two gateways at least.
    const subnets = idsOf(this.network.machineSubnets);
    const least = 2 * subnets.length;
    const { group } = new Machines(this, 'Gateways', {
      kind: 'gateway', role, type: this.options.gatewayType, dist: this.options.dist, diskGiB: 80,
      logs: { '/var/log/mayfly.log': this.nodeLog, '/var/log/mayfly-gateway/access.jsonl': accessLog },
      files: { 'cluster.json': settings, 'linked.json': linkedBuckets },
      variables: {
        CLUSTER_SECRET: this.clusterSecret.secretArn, ADMIN_PASSWORD: password.secretArn, USERS: users.secretArn, TLS: tlsSecret,
        ZONE: zone.hostedZoneId, DNS_NAME: dnsName,
      },
      launch: {
        networkInterfaces: [{
          deviceIndex: 0, groups: [this.network.gateways.securityGroupId],
          // The newest machines forget an idle flow after 350 s, and a sleeping instance's socket is idle for longer.
          connectionTrackingSpecification: { tcpEstablishedTimeout: 24 * 60 * 60 },
        }],
      },
      group: {
        minSize: `${least}`, maxSize: `${32 * subnets.length}`, vpcZoneIdentifier: subnets,
        lifecycleHookSpecificationList: [{
          lifecycleHookName: 'drain', lifecycleTransition: 'autoscaling:EC2_INSTANCE_TERMINATING', heartbeatTimeout: lastSeconds, defaultResult: 'CONTINUE',
        }],
      },
    });
    group.node.addDependency(members.at(-1).group);
    group.cfnOptions.creationPolicy = { resourceSignal: { count: least, timeout: 'PT20M' } };
    // Without this, every update would shrink the group to its least size.
    group.cfnOptions.updatePolicy = { ...group.cfnOptions.updatePolicy, autoScalingScheduledAction: { ignoreUnmodifiedGroupSizeProperties: true } };

    this.output('Endpoint', `https://${dnsName}:9000`);
    this.output('UsersSecret', users.secretArn);
    this.output('AdminPasswordSecret', password.secretArn);
    this.output('GatewayRoleArn', role.roleArn);
    return group;
  }

  // machine.sh reports by how many the gateways fall short of the number that they want themselves.
  // That many are added at once. After ten minutes with too many, one leaves each minute.
  addScaling(group) {
    const shortfall = new cloudwatch.Metric({
      namespace: 'Mayfly', metricName: 'GatewayShortfall', dimensionsMap: { Stack: this.stackName }, statistic: 'Maximum', period: Duration.minutes(1),
    });
    const scale = (id, alarm, stepAdjustments) => {
      const policy = new autoscaling.CfnScalingPolicy(this, id, {
        autoScalingGroupName: group.ref, policyType: 'StepScaling', adjustmentType: 'ChangeInCapacity',
        metricAggregationType: 'Maximum', estimatedInstanceWarmup: 120, stepAdjustments,
      });
      shortfall
        .createAlarm(this, `${id}Alarm`, { ...alarm, threshold: 0, treatMissingData: cloudwatch.TreatMissingData.NOT_BREACHING })
        .addAlarmAction({ bind: () => ({ alarmActionArn: policy.ref }) });
    };
    const mostAtOnce = 16;
    const steps = Array.from({ length: mostAtOnce }, (_, i) => ({
      metricIntervalLowerBound: i === 0 ? 0 : i + 1, metricIntervalUpperBound: i + 1 < mostAtOnce ? i + 2 : undefined, scalingAdjustment: i + 1,
    }));
    const { GREATER_THAN_THRESHOLD, LESS_THAN_THRESHOLD } = cloudwatch.ComparisonOperator;
    scale('Grow', { comparisonOperator: GREATER_THAN_THRESHOLD, evaluationPeriods: 1 }, steps);
    scale('Shrink', { comparisonOperator: LESS_THAN_THRESHOLD, evaluationPeriods: 10 }, [{ metricIntervalUpperBound: 0, scalingAdjustment: -1 }]);
  }

  addFunctionRights() {
    const { functions, functionSubnets } = this.network;
    const role = new iam.Role(this, 'FunctionRole', { assumedBy: new iam.ServicePrincipal('lambda.amazonaws.com') });
    // Lambda needs these to join the VPC. The second statement keeps them from the functions' own code.
    allow(role, ['ec2:CreateNetworkInterface', 'ec2:DeleteNetworkInterface', 'ec2:DescribeNetworkInterfaces', 'ec2:DescribeSubnets',
      'ec2:AssignPrivateIpAddresses', 'ec2:UnassignPrivateIpAddresses'], ['*']);
    role.addToPrincipalPolicy(new iam.PolicyStatement({
      effect: iam.Effect.DENY, actions: ['ec2:*'], resources: ['*'], conditions: { ArnLike: { 'lambda:SourceFunctionArn': this.functionArns } },
    }));

    const statement = (actions, resources) => new iam.PolicyStatement({ actions, resources });
    const provisioner = new iam.ManagedPolicy(this, 'Provisioner', {
      statements: [
        statement(['lambda:GetFunction', 'lambda:CreateFunction', 'lambda:UpdateFunctionCode', 'lambda:UpdateFunctionConfiguration',
          'lambda:PutFunctionConcurrency', 'lambda:ListTags', 'lambda:TagResource', 'lambda:DeleteFunction'], [this.functionArns]),
        statement(['iam:PassRole'], [role.roleArn]),
        statement(['lambda:ListFunctions', 'ec2:DescribeSubnets', 'ec2:DescribeSecurityGroups', 'ec2:DescribeVpcs', 'ec2:GetSecurityGroupsForVpc'], ['*']),
      ],
    });
    const memory = this.options.gatewaySettings['instance-memory'];
    this.output('ProvisionerPolicy', provisioner.managedPolicyArn);
    this.output('Provision', [
      `mayfly provision --region ${this.region} --function-prefix ${this.options.name} --max-instances ${this.options.maxInstances}`,
      ...(memory ? [`--instance-memory ${memory}`] : []),
      ...(this.zoned ? [`--zones ${this.options.zones.join(',')}`] : []),
      `--role ${role.roleArn} --subnets ${idsOf(functionSubnets).join(',')} --security-groups ${functions.securityGroupId}`,
      '--zip dist/linux-arm64/mayfly-function.zip', // Lambda's time costs a fifth less on arm64
    ].join(' '));
  }

  // nodeRole has what gateways and members both need: the bucket, and the cluster secret.
  nodeRole(id) {
    const role = new iam.Role(this, id, { assumedBy: new iam.ServicePrincipal('ec2.amazonaws.com') });
    allowStore(role, this.bucket.bucketArn, this.bucket.arnForObjects('*'));
    allow(role, ['secretsmanager:GetSecretValue'], [this.clusterSecret.secretArn]);
    // An object stays under the key that it was written with, whatever kmsKey is now. So the role
    // may decrypt with any key, but only through S3 and for this bucket.
    allow(role, ['kms:Decrypt'], [`arn:${this.partition}:kms:${this.region}:*:key/*`], {
      StringEquals: { 'kms:ViaService': `s3.${this.region}.amazonaws.com` },
      StringLike: { 'kms:EncryptionContext:aws:s3:arn': [this.bucket.bucketArn, this.bucket.arnForObjects('*')] },
    });
    if (this.key) {
      allow(role, ['kms:GenerateDataKey', 'kms:Decrypt'], [this.key.keyArn]);
    }
    return role;
  }

  // A linked bucket that has only readers is one that the gateways cannot change either.
  allowLinkedBucket(role, link) {
    const bucket = this.bucketArn(link.bucket);
    allow(role, ['s3:ListBucket', 's3:GetObject', 's3:GetObjectVersion', 's3:GetObjectTagging', 's3:GetObjectAcl', 's3:GetObjectAttributes',
      's3:GetObjectLegalHold', 's3:GetObjectRetention', 's3:ListBucketMultipartUploads'], [bucket, `${bucket}/*`]);
    allow(role, settingsOfABucket.map((setting) => `s3:Get${setting}`), [bucket]);
    this.allowKeysOf(role, bucket, link.users?.length > 0 ? ['kms:Decrypt', 'kms:GenerateDataKey'] : ['kms:Decrypt']);
    if (link.users?.length > 0) {
      allow(role, ['s3:PutObject', 's3:PutObjectTagging', 's3:DeleteObject', 's3:DeleteObjectTagging', 's3:AbortMultipartUpload',
        's3:ListMultipartUploadParts', 's3:PutObjectAcl'], [bucket, `${bucket}/*`]);
    }
  }

  // The stack knows neither the keys of somebody else's bucket nor its region. So it allows any, but only through S3 and for that bucket.
  allowKeysOf(role, bucket, actions) {
    allow(role, actions, [`arn:${this.partition}:kms:*:*:key/*`], {
      StringLike: { 'kms:ViaService': 's3.*.amazonaws.com', 'kms:EncryptionContext:aws:s3:arn': [bucket, `${bucket}/*`] },
    });
  }

  bucketArn(name) {
    return `arn:${this.partition}:s3:::${name}`;
  }

  randomSecret(id, shape = {}) {
    return new secrets.Secret(this, id, { generateSecretString: { passwordLength: 48, excludePunctuation: true, ...shape } });
  }

  output(name, value) {
    new CfnOutput(this, name, { value });
  }
}

function allowStore(role, bucket, objects) {
  // The rights to see versions are for `mayfly fsck`, which has to run on a node to reach the catalog.
  allow(role, ['s3:ListBucket', 's3:GetLifecycleConfiguration', 's3:GetIntelligentTieringConfiguration', 's3:GetBucketVersioning', 's3:ListBucketVersions'], [bucket]);
  allow(role, ['s3:GetObject', 's3:PutObject', 's3:DeleteObject'], [objects]);
}

const idsOf = (subnets) => subnets.map((subnet) => subnet.subnetId);

// AWS keeps the first four addresses of a subnet for itself.
function tenthAddress(subnet) {
  return subnet.ipv4CidrBlock.replace(/(\d+)\/\d+$/, (_, first) => Number(first) + 10);
}
