// Runs the template's own start-up scripts on this machine, with the real mayfly. The VPC is a range
// of loopback addresses, each machine's disk is a folder, and the bucket and Lambda are the lab's.
import assert from 'node:assert/strict';
import { execFile, spawn } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { copyFileSync, mkdirSync, mkdtempSync, openSync, readFileSync, rmSync, symlinkSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { after, test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { Cloud } from './cloud.js';
import { nameOf, synth, tlsSecret } from './synth.js';

const here = fileURLToPath(new URL('.', import.meta.url));
const bin = process.env.MAYFLY_TEST_BIN ?? `${here}/../../../bin`;
const net = `127.${randomInt(1, 250)}`;
const dir = mkdtempSync(`${tmpdir()}/mayfly-boot-`);
after(() => rmSync(dir, { recursive: true, force: true, maxRetries: 3 }));
const env = {
  PATH: `${dir}/stand-ins:${bin}:${process.env.PATH}`, HOME: dir, AWS_ACCESS_KEY_ID: 'role', AWS_SECRET_ACCESS_KEY: 'the secret of a role',
  AWS_EC2_METADATA_DISABLED: 'true',
  MAYFLY_BACKING_ENDPOINT: `http://${net}.200.1:9200`, MAYFLY_LAMBDA_ENDPOINT: `http://${net}.200.1:9300`,
};
const shell = async (command) => (await promisify(execFile)('bash', ['-ec', command], { cwd: dir, env })).stdout;

const { named, statements, outputs } = synth({
  cidr: `${net}.0.0/16`, maxInstances: 16, gatewaySettings: { 'memory-limit': '1GB', 'instance-memory': '128MiB' },
  linkedBuckets: [{ bucket: 'references', endpoint: env.MAYFLY_BACKING_ENDPOINT, readers: ['pipelines'], is_s3: true }],
});

// background runs a script until the test ends, and shows its log if the test fails.
function background(t, root, script, variables) {
  mkdirSync(root, { recursive: true });
  writeFileSync(`${root}/script`, script, { mode: 0o700 });
  const log = openSync(`${root}/log`, 'a');
  const { pid } = spawn(`${root}/script`, { cwd: root, env: { ...env, ...variables }, detached: true, stdio: ['ignore', log, log] });
  const kill = () => shell(`kill -KILL -- -${pid} || true`);
  t.after(async () => {
    await kill();
    if (!t.passed) t.diagnostic(`${root}:\n${readFileSync(`${root}/log`, 'utf8').slice(-3000)}`);
  });
  return kill;
}

async function boot(t, cloud, group, address, zone) {
  const launch = named(named(group).LaunchTemplate.LaunchTemplateId).LaunchTemplateData;
  const role = named(launch.IamInstanceProfile.Arn.replace('.arn', '')).Roles[0];
  const machine = { address: address ?? named(launch.NetworkInterfaces[0].NetworkInterfaceId).PrivateIpAddress, zone, state: 'InService', statements: statements(role) };
  const server = await cloud.serve(machine);
  t.after(() => server.close());
  const url = `http://127.0.0.1:${server.address().port}`;
  machine.root = `${dir}/${machine.address}`;
  for (const folder of ['etc/systemd/system', 'usr/local/bin']) mkdirSync(`${machine.root}/${folder}`, { recursive: true });
  const script = launch.UserData.replace(/\/(etc|var|usr\/local)\//g, `${machine.root}$&`).replace('http://169.254.169.254', url).replace(' -o mayfly', '');
  machine.kill = background(t, machine.root, script, { ROOT: machine.root, CLOUD: url });
  return machine;
}

async function eventually(check) {
  for (const deadline = Date.now() + 90_000; ; await sleep(100)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

test("the template's machines form a cluster, keep DNS, take new users, and drain", async (t) => {
  mkdirSync(`${dir}/stand-ins`);
  for (const name of ['aws', 'systemctl', 'useradd', 'dnf', 'amazon-cloudwatch-agent-ctl', 'poweroff', 'sleep']) {
    symlinkSync(`${here}/command.sh`, `${dir}/stand-ins/${name}`);
  }
  background(t, `${dir}/lab`, `#!/bin/sh
    mayfly-lab objectserver --listen ${net}.200.1:9200 --dir data --panel panel --bucket bucket --profile brief &
    mayfly-lab scheduler --listen ${net}.200.1:9300 --control-listen ${net}.200.1:9301 --prefix= --profile brief`);
  const addresses = [1, 2, 3].map((n) => `${net}.0.${n}`);
  const certificate = await shell(`openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout key.pem -out cert.pem \
    -subj /CN=mayfly -addext subjectAltName=IP:${addresses[2]}; cat cert.pem key.pem`);
  const { SecretStringTemplate, GenerateStringKey } = named('users').GenerateSecretString;
  const user = { ...JSON.parse(SecretStringTemplate), [GenerateStringKey]: 'u'.repeat(48) };
  const secrets = { clustersecret: 'c'.repeat(48), adminpassword: 'p'.repeat(48), users: JSON.stringify(user), [tlsSecret]: certificate };
  const cloud = new Cloud(secrets, `#!/bin/sh\nexec ${bin}/mayfly "$@"\n`);

  const groups = ['memberagroup', 'memberbgroup', 'membercgroup'];
  const first = await boot(t, cloud, groups[0]);
  const gateways = await Promise.all(addresses.map((address, i) => boot(t, cloud, 'gatewaysgroup', address, `us-east-1${'abc'[i]}`)));
  await eventually(() => [`${first.root}/mayfly-catalog.pid`, ...gateways.map((g) => `${g.root}/mayfly-gateway.pid`)].forEach((path) => readFileSync(path)));

  mkdirSync(`${dir}/dist/linux-arm64`, { recursive: true });
  copyFileSync('/bin/true', `${dir}/bootstrap`);
  await shell('zip dist/linux-arm64/mayfly-function.zip bootstrap');
  assert.match(await shell(outputs.Provision.Value), /^16 functions created/);
  const subnetOf = (name) => shell(`/usr/bin/aws --endpoint-url ${env.MAYFLY_LAMBDA_ENDPOINT} --region us-east-1 lambda get-function \
    --function-name ${name} --query Configuration.VpcConfig.SubnetIds --output text`);
  assert.equal(named((await subnetOf('mayfly-us-east-1b-0-0')).trim()).AvailabilityZone, 'us-east-1b');

  assert.deepEqual(cloud.signals, [], 'nothing serves with one member of three');
  for (const group of groups.slice(1)) await boot(t, cloud, group);
  await eventually(() => assert.deepEqual(cloud.signals.map(nameOf).sort(), [...addresses.map(() => 'gatewaysgroup'), ...groups]));
  const inDNS = (...listed) => eventually(() => assert.deepEqual(cloud.records, [
    `mayfly.internal ${listed.join(' ')}`,
    ...gateways.map(({ zone, address }) => `${zone}.mayfly.internal ${listed.includes(address) ? address : listed.join(' ')}`),
  ]));
  await inDNS(...addresses);
  await eventually(() => assert.equal(cloud.shortfall, 3, 'an idle store wants two gateways in each zone'));
  const alarm = named('shrinkalarm');
  assert.deepEqual(cloud.metric, [alarm.Namespace, alarm.MetricName, alarm.Dimensions]);

  const s3 = (key, command) => shell(`AWS_ACCESS_KEY_ID=${key} AWS_SECRET_ACCESS_KEY=${user.secret_key} \
    /usr/bin/aws --endpoint-url https://${addresses[2]}:9000 --ca-bundle cert.pem --region us-east-1 s3 ${command}`);
  await s3(user.access_key, 'mb s3://work');
  await s3(user.access_key, 'cp bootstrap s3://work/');
  secrets.users = JSON.stringify([user, { ...user, access_key: 'second' }]);

  // First the gateway that keeps DNS is told to leave. Then its successor's machine dies.
  gateways[0].state = 'Terminated';
  await inDNS(addresses[1], addresses[2]);
  assert.match(await shell(`curl -sk https://${addresses[0]}:9090/readyz`), /draining/);
  await gateways[1].kill();
  await inDNS(addresses[2]);
  await eventually(() => assert.equal(cloud.shortfall, 5));

  await eventually(() => s3('second', 'cp s3://work/bootstrap copy'));
  await shell('cmp bootstrap copy');
  const shipped = JSON.parse(readFileSync(`${gateways[2].root}/etc/mayfly/logs.json`, 'utf8')).logs.logs_collected.files.collect_list;
  const accessLog = shipped.find((file) => file.log_group_name === 'accesslog').file_path;
  await eventually(() => assert.match(readFileSync(accessLog, 'utf8'), /"access_key":"second"/));
  assert.deepEqual(cloud.refused, []);
});
