// What the template says. Nothing here shows that AWS accepts it.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { nameOf, synth } from './synth.js';

const { all, named, outputs, statements, tags } = synth();
const read = (path) => readFileSync(new URL(path, import.meta.url), 'utf8');
const members = ['a', 'b', 'c'].map((name) => named(`member${name}group`));
const gateways = named('gatewaysgroup');

// rights lists what the statements allow for one service, as "action resource".
const rights = (list, service) => list
  .filter((s) => s.Effect === 'Allow')
  .flatMap((s) => [s.Action].flat().flatMap((action) => [s.Resource].flat().map((resource) => `${action} ${resource}`)))
  .filter((right) => right.startsWith(service) && !right.includes('-assets-'));

test('no object byte passes a NAT gateway, a load balancer or the border of a zone', () => {
  const endpoint = (service) => all('EC2::VPCEndpoint').find((e) => e.ServiceName.endsWith(service));
  assert.equal(endpoint('.s3').VpcEndpointType, 'Gateway');
  assert.deepEqual(endpoint('.s3').RouteTableIds.toSorted(), all('EC2::RouteTable').map((table) => table.id).sort());
  assert.equal(endpoint('.lambda').PrivateDnsEnabled, true);
  assert.deepEqual(all('ElasticLoadBalancingV2::LoadBalancer'), []);

  assert.match(synth({ zones: ['eu-west-1c', 'eu-west-1a', 'eu-west-1b'] }).outputs.Provision.Value, /--region eu-west-1 /);
  const flag = (name) => outputs.Provision.Value.match(`--${name} (\\S+)`)[1].split(',');
  const nats = all('EC2::NatGateway').map((nat) => nat.SubnetId);
  for (const subnets of [flag('subnets'), outputs.PipelinesSubnet.Value.split(','), gateways.VPCZoneIdentifier, endpoint('.lambda').SubnetIds, nats]) {
    assert.deepEqual(subnets.map((subnet) => named(subnet).AvailabilityZone), flag('zones'));
  }
  assert.ok(named('gatewaystemplate').LaunchTemplateData.UserData.includes('"zones":["us-east-1a","us-east-1b","us-east-1c"]'));
  const tables = all('EC2::SubnetRouteTableAssociation').filter((a) => flag('subnets').includes(a.SubnetId)).map((a) => a.RouteTableId);
  assert.equal(tables.length, 3);
  assert.deepEqual(all('EC2::Route').filter((route) => tables.includes(route.RouteTableId)), []);
});

test('a stack of one zone, and one from before that option, keep their gateways and functions in the first', () => {
  for (const oneZone of [true, undefined]) {
    const one = synth({ oneZone });
    const group = one.named('gatewaysgroup');
    const lambda = one.all('EC2::VPCEndpoint').find((e) => e.ServiceName.endsWith('.lambda'));
    for (const subnet of [one.outputs.Provision.Value.match(/--subnets (\S+)/)[1], one.outputs.PipelinesSubnet.Value, ...group.VPCZoneIdentifier, ...lambda.SubnetIds]) {
      assert.equal(one.named(subnet).AvailabilityZone, 'us-east-1a', subnet);
    }
    assert.deepEqual([group.MinSize, group.MaxSize, one.all('EC2::NatGateway').length], ['2', '32', 1]);
    assert.doesNotMatch(one.outputs.Provision.Value + one.named('gatewaystemplate').LaunchTemplateData.UserData, /--zones|"zones"/);
  }
});

test('only the ports of the guide are open, each to those who need it', () => {
  const short = (group) => group.replace(/^network|\.groupid$/g, '');
  assert.deepEqual(all('EC2::SecurityGroupIngress').map((r) => `${short(r.SourceSecurityGroupId)} ${r.FromPort}-${r.ToPort} ${short(r.GroupId)}`).sort(), [
    'clients 9000-9000 gateways', 'clients 9601-9601 clients', 'functions 9500-9500 gateways', 'gateways 2379-2379 members', 'gateways 9400-9400 gateways',
    'members 2379-2379 members', 'members 2380-2380 members', 'operators 9000-9000 gateways', 'operators 9090-9090 gateways',
  ]);
  assert.deepEqual(all('EC2::SecurityGroup').filter((g) => g.SecurityGroupIngress).map((g) => g.id), ['networkvpclambdasecuritygroup']);
});

test('the bucket is private, keeps no versions, expires nothing, and outlives the stack', () => {
  const bucket = named('bucket');
  assert.deepEqual(Object.keys(bucket.Properties).sort(), ['BucketEncryption', 'PublicAccessBlockConfiguration']);
  assert.deepEqual(Object.values(bucket.PublicAccessBlockConfiguration), [true, true, true, true]);
  assert.equal(bucket.DeletionPolicy, 'Retain');
  assert.equal(bucket.UpdateReplacePolicy, 'Retain');
});

test('only the nodes may write or delete in the bucket', () => {
  const denial = named('bucketpolicy').PolicyDocument.Statement.find((s) => [s.Action].flat().includes('s3:PutObject'));
  assert.deepEqual([denial.Effect, denial.Principal, denial.Resource], ['Deny', { AWS: '*' }, 'bucket.arn/*']);
  assert.ok(denial.Action.includes('s3:DeleteObject'));
  assert.deepEqual(denial.Condition, { ArnNotEquals: { 'aws:PrincipalArn': ['memberrole.arn', 'gatewayrole.arn'] } });
});

test('every node names the bucket\'s owner and no endpoint, so that writes take the direct way', () => {
  const scripts = all('EC2::LaunchTemplate').map((template) => template.LaunchTemplateData.UserData);
  assert.ok(scripts.length > 1);
  for (const script of scripts) {
    assert.match(script, /"backing-owner":"\d{12}"/);
    assert.doesNotMatch(script, /backing[-_]endpoint|SSL_CERT_/i);
  }
});

test('no stack speaks plain HTTP', () => {
  assert.match(outputs.Endpoint.Value, /^https:/);
  assert.match(named('gatewaystemplate').LaunchTemplateData.UserData, /"internal-tls":true.*"tls-cert":"/);
  for (const tlsSecret of [undefined, JSON.parse(read('../cdk.json')).context.mayfly.tlsSecret, 'a-name']) {
    assert.throws(() => synth({ tlsSecret }), /set tlsSecret/);
  }
});

test('machines have encrypted disks, and hand out credentials only for a token', () => {
  assert.equal(all('EC2::LaunchTemplate').length, 4);
  for (const { LaunchTemplateData: data } of all('EC2::LaunchTemplate')) {
    assert.equal(data.BlockDeviceMappings[0].Ebs.Encrypted, true);
    assert.equal(data.MetadataOptions.HttpTokens, 'required');
    assert.ok(data.UserData.length < 12_000, 'EC2 takes 16 KiB, and real names are longer than these');
  }
});

test('gateways remember the idle flows of sleeping instances', () => {
  const [card] = named('gatewaystemplate').LaunchTemplateData.NetworkInterfaces;
  assert.ok(card.ConnectionTrackingSpecification.TcpEstablishedTimeout >= 3600);
  assert.match(nameOf(card.Groups[0]), /gateways/);
});

test('members keep their addresses in three zones, and are replaced one after another', () => {
  assert.equal(new Set(members.flatMap((m) => m.AvailabilityZones)).size, 3);
  for (const [i, member] of members.entries()) {
    const launch = named(member.LaunchTemplate.LaunchTemplateId).LaunchTemplateData;
    const card = named(launch.NetworkInterfaces[0].NetworkInterfaceId);
    assert.ok(launch.UserData.includes(`${'abc'[i]}=${card.PrivateIpAddress}:2380`));
    assert.deepEqual([named(card.SubnetId).AvailabilityZone], member.AvailabilityZones);
    assert.equal(member.MaxSize, '1');
    assert.equal(member.UpdatePolicy.AutoScalingRollingUpdate.WaitOnResourceSignals, true);
    assert.ok([...members, gateways][i + 1].DependsOn.map(nameOf).includes(member.id));
    assert.equal(member.CreationPolicy, undefined, 'the first would wait for a majority that waits for it');
  }
});

test('gateways are added as they fall short, and leave one at a time after ten minutes', () => {
  assert.deepEqual([gateways.MinSize, gateways.MaxSize, gateways.DesiredCapacity], ['6', '96', undefined]);
  const change = (alarm, shortfall) => named(alarm.AlarmActions[0]).StepAdjustments
    .filter((s) => (s.MetricIntervalLowerBound ?? -Infinity) <= shortfall - alarm.Threshold && shortfall - alarm.Threshold < (s.MetricIntervalUpperBound ?? Infinity))
    .map((s) => s.ScalingAdjustment);
  const grow = named('growalarm');
  assert.deepEqual([grow.ComparisonOperator, grow.Period * grow.EvaluationPeriods], ['GreaterThanThreshold', 60]);
  assert.deepEqual([1, 2, 7, 16, 25].flatMap((n) => change(grow, n)), [1, 2, 7, 16, 16]);
  const shrink = named('shrinkalarm');
  assert.deepEqual([shrink.ComparisonOperator, shrink.Statistic, shrink.Period * shrink.EvaluationPeriods], ['LessThanThreshold', 'Maximum', 600]);
  assert.deepEqual([-1, -20].flatMap((n) => change(shrink, n)), [-1, -1]);
});

test('a leaving gateway outlives its DNS record, and its machine outlives the drain', () => {
  const script = named('gatewaystemplate').LaunchTemplateData.UserData;
  const number = (pattern) => Number(script.match(pattern)[1]);
  const round = number(/sleep (\d+)\n\s*wait/);
  const delay = number(/"drain-delay":"(\d+)s"/);
  const stop = number(/TimeoutStopSec=(\d+)/);
  const [hook] = gateways.LifecycleHookSpecificationList;
  assert.ok(delay > round + number(/TTL: (\d+)/));
  assert.ok(stop > delay + 10 + 30);
  assert.equal(hook.LifecycleTransition, 'autoscaling:EC2_INSTANCE_TERMINATING');
  assert.ok(hook.HeartbeatTimeout > round + stop);
});

test('nodes have the rights to data that the guide lists, and functions have none', () => {
  const policy = JSON.parse(read('../../../docs/guide/deploy.md').match(/```json\n(\{"Version".*?)```/s)[1]
    .replaceAll('arn:aws:s3:::BUCKET', 'bucket.arn').replace('aws:lambda:REGION:ACCOUNT', 'partition:lambda:us-east-1:111122223333'));
  for (const service of ['s3', 'lambda']) {
    assert.deepEqual(rights(statements('gatewayrole'), service), rights(policy.Statement, service));
  }
  assert.deepEqual(rights(statements('memberrole'), 's3'), rights(policy.Statement, 's3'));
  assert.deepEqual(rights(statements('memberrole'), 'lambda'), []);
  assert.deepEqual(rights(statements('memberrole'), 'secretsmanager'), ['secretsmanager:GetSecretValue clustersecret']);
  assert.deepEqual(rights(statements('functionrole'), ''), rights(statements('functionrole'), 'ec2:'));

  assert.deepEqual(all('IAM::Role').filter((role) => role.ManagedPolicyArns), []);
  const provisioner = named('provisioner').PolicyDocument.Statement;
  assert.deepEqual(rights(provisioner, 'lambda:Invoke'), []);
  for (const right of rights([...provisioner, ...statements('gatewayrole'), ...statements('memberrole')], '')) {
    assert.doesNotMatch(right, /\* /);
    if (right.endsWith(' *')) {
      assert.match(right, /^(ssmmessages:|ssm:UpdateInstanceInformation|cloudwatch:PutMetricData|ec2:Describe|ec2:Get|lambda:ListFunctions)/);
    }
  }
});

const ofAnyKey = (statement) => statement.Resource === 'arn:partition:kms:*:*:key/*';
const onlyFor = (name) => ({
  StringLike: { 'kms:ViaService': 's3.*.amazonaws.com', 'kms:EncryptionContext:aws:s3:arn': [`arn:partition:s3:::${name}`, `arn:partition:s3:::${name}/*`] },
});

test('linked buckets and a KMS key add only their own rights', () => {
  const kmsKey = 'arn:aws:kms:us-east-1:123456789012:key/12345678-1234-1234-1234-123456789012';
  const other = synth({ kmsKey, linkedBuckets: [{ bucket: 'references', readers: ['a'] }, { bucket: 'results', users: ['a'] }] });
  const s3 = rights(other.statements('gatewayrole'), 's3');
  assert.ok(s3.includes('s3:GetObject arn:partition:s3:::references/*') && s3.includes('s3:PutObject arn:partition:s3:::results/*'));
  // The check that a link is not the store's own bucket reads under epochs/, and must be told when a key is missing.
  assert.ok(s3.includes('s3:ListBucket arn:partition:s3:::references') && s3.includes('s3:GetObjectVersion arn:partition:s3:::references/*'));
  assert.deepEqual(s3.filter((right) => /Put|Delete|Abort/.test(right) && right.includes('references')), []);
  assert.deepEqual(rights(other.statements('memberrole'), 's3'), rights(statements('memberrole'), 's3'));
  for (const role of ['gatewayrole', 'memberrole']) {
    assert.deepEqual(rights(other.statements(role).filter((s) => role === 'memberrole' || !ofAnyKey(s)), 'kms'), [...rights(statements(role), 'kms'), `kms:GenerateDataKey ${kmsKey}`, `kms:Decrypt ${kmsKey}`]);
  }
  assert.deepEqual(other.statements('gatewayrole').filter(ofAnyKey).map((s) => [s.Action, s.Condition]),
    [['kms:Decrypt', onlyFor('references')], [['kms:Decrypt', 'kms:GenerateDataKey'], onlyFor('results')]]);
  assert.throws(() => synth({ linkedBuckets: [{ bucket: 'b', secret_key: 'secret' }] }), /readable in the template/);
});

test('gateways have the rights that links and backups rely on', () => {
  const granted = synth({ linkedBuckets: [{ bucket: 'results', users: ['a'] }], backupBuckets: ['copies'] }).statements('gatewayrole');
  for (const action of ['s3:PutObjectAcl', 's3:GetObjectAttributes']) {
    assert.ok(rights(granted, 's3').includes(`${action} arn:partition:s3:::results/*`), action);
  }
  assert.ok(granted.some((s) => [s.Action].flat().includes('kms:Decrypt') && JSON.stringify(s).includes(':::results')), "the link's KMS key");
  assert.ok(rights(granted, 's3').includes('s3:PutObject arn:partition:s3:::copies/*'));
  assert.deepEqual(granted.filter(ofAnyKey).map((s) => [s.Action, s.Condition]), ['results', 'copies'].map((name) => [['kms:Decrypt', 'kms:GenerateDataKey'], onlyFor(name)]));
});

test("gateways may read a linked bucket's settings, each of which has a right of its own", () => {
  const granted = rights(synth({ linkedBuckets: [{ bucket: 'references', readers: ['a'] }] }).statements('gatewayrole'), 's3');
  for (const setting of ['BucketAcl', 'BucketVersioning', 'BucketTagging', 'BucketCORS', 'BucketPolicy', 'LifecycleConfiguration', 'EncryptionConfiguration']) {
    assert.ok(granted.includes(`s3:Get${setting} arn:partition:s3:::references`), setting);
  }
});

test('machines boot a kernel that bounds its pauses, and functions get the cheaper architecture', () => {
  const { parameters } = synth({ memberType: 'm7i.xlarge', gatewayType: 'c7gn.2xlarge' });
  const images = Object.values(parameters).filter((parameter) => parameter.Type.includes('Image')).map((image) => image.Default.split('/').at(-1));
  assert.deepEqual(images.sort(), ['al2023-ami-kernel-6.18-arm64', 'al2023-ami-kernel-6.18-x86_64']);
  assert.match(outputs.Provision.Value, /--zip dist\/linux-arm64\//);
});

test('nodes can read what an earlier KMS key holds, but only through S3 and in their own bucket', () => {
  for (const role of ['gatewayrole', 'memberrole']) {
    assert.deepEqual(rights(statements(role), 'kms'), ['kms:Decrypt arn:partition:kms:us-east-1:*:key/*']);
    assert.deepEqual(statements(role).find((s) => s.Action === 'kms:Decrypt').Condition, {
      StringEquals: { 'kms:ViaService': 's3.us-east-1.amazonaws.com' },
      StringLike: { 'kms:EncryptionContext:aws:s3:arn': ['bucket.arn', 'bucket.arn/*'] },
    });
  }
});

test('systemd never gives a node up', () => {
  for (const node of ['agent', 'catalog', 'gateway']) {
    assert.match(read(`../../mayfly-${node}.service`).split('[Service]')[0], /^StartLimitIntervalSec=0$/m);
  }
});

test('the stack is tagged with the name of its fleet', () => {
  assert.deepEqual(tags, { 'mayfly:fleet': JSON.parse(read('../cdk.json')).context.mayfly.name });
});
