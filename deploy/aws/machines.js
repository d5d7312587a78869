// An Auto Scaling group whose machines each run one Mayfly node, under the unit of the same name
// in deploy/. An update replaces one machine at a time, and waits until the new node serves.
import { readFileSync } from 'node:fs';
import { Fn, Stack, aws_autoscaling as autoscaling, aws_ec2 as ec2, aws_iam as iam, aws_s3_assets as assets } from 'aws-cdk-lib';
import { Construct } from 'constructs';

const read = (path) => readFileSync(new URL(path, import.meta.url), 'utf8');

// The end mark is quoted, so the shell expands nothing in the text.
const writeFile = (path, text) => `cat > ${path} <<'END_OF_FILE'\n${text.trimEnd()}\nEND_OF_FILE`;

// allow grants a role exactly these actions, where CDK's own grants would add others.
export function allow(role, actions, resources, conditions) {
  role.addToPrincipalPolicy(new iam.PolicyStatement({ actions, resources, conditions }));
}

export class Machines extends Construct {
  // kind is "catalog" or "gateway". files are written to /etc/mayfly as JSON, and variables are for
  // machine.sh. launch and group are added to the launch template and the group.
  constructor(scope, id, { kind, role, type, dist, diskGiB, logs, files, variables, launch, group }) {
    super(scope, id);
    const stack = Stack.of(this);
    const onArm = new ec2.InstanceType(type).architecture === ec2.InstanceArchitecture.ARM_64;
    const program = new assets.Asset(this, 'Program', { path: `${dist}/linux-${onArm ? 'arm64' : 'amd64'}/mayfly` });

    allow(role, ['s3:GetObject'], [program.bucket.arnForObjects(program.s3ObjectKey)]);
    allow(role, ['logs:CreateLogStream', 'logs:DescribeLogStreams', 'logs:PutLogEvents'], Object.values(logs).map((log) => log.logGroupArn));
    allow(role, ['cloudformation:SignalResource'], [stack.stackId]);
    // Session Manager is the only way to a shell. These actions cannot be limited to a resource.
    allow(role, ['ssm:UpdateInstanceInformation', 'ssmmessages:CreateControlChannel', 'ssmmessages:CreateDataChannel',
      'ssmmessages:OpenControlChannel', 'ssmmessages:OpenDataChannel'], ['*']);

    this.group = new autoscaling.CfnAutoScalingGroup(this, 'Group', group);
    this.group.node.addDependency(role);
    this.group.cfnOptions.updatePolicy = {
      autoScalingRollingUpdate: {
        maxBatchSize: 1,
        minInstancesInService: Math.min(group.minSize, group.maxSize - 1),
        waitOnResourceSignals: true,
        pauseTime: 'PT20M',
        suspendProcesses: ['AlarmNotification', 'AZRebalance', 'HealthCheck', 'ReplaceUnhealthy', 'ScheduledActions'],
      },
    };

    const allVariables = {
      ...variables, KIND: kind, PROGRAM: program.s3ObjectUrl, AWS_REGION: stack.region, STACK: stack.stackName, GROUP: this.group.logicalId,
    };
    const shipped = Object.entries(logs).map(([path, log]) => ({ file_path: path, log_group_name: log.logGroupName }));
    const allFiles = { ...files, 'logs.json': { logs: { logs_collected: { files: { collect_list: shipped } } } } };
    const userData = [
      '#!/bin/bash -e',
      'mkdir -p /etc/mayfly',
      writeFile('/etc/mayfly/variables', Object.entries(allVariables).map(([name, value]) => `export ${name}='${value}'`).join('\n')),
      ...Object.entries(allFiles).map(([name, value]) => writeFile(`/etc/mayfly/${name}`, JSON.stringify(value))),
      writeFile(`/etc/systemd/system/mayfly-${kind}.service`, read(`../mayfly-${kind}.service`)),
      writeFile('/usr/local/bin/mayfly-machine', read('machine.sh')),
      'chmod 755 /usr/local/bin/mayfly-machine',
      'exec /usr/local/bin/mayfly-machine boot',
    ].join('\n');

    // The CDK has no constant for this kernel. On those before 6.15, a reader can stall beside slow ones.
    const image = `/aws/service/ami-amazon-linux-latest/al2023-ami-kernel-6.18-${onArm ? 'arm64' : 'x86_64'}`;
    const template = new ec2.CfnLaunchTemplate(this, 'Template', {
      launchTemplateData: {
        ...launch,
        instanceType: type,
        imageId: ec2.MachineImage.fromSsmParameter(image).getImage(this).imageId,
        iamInstanceProfile: { arn: new iam.InstanceProfile(this, 'Profile', { role }).instanceProfileArn },
        metadataOptions: { httpTokens: 'required' },
        blockDeviceMappings: [{ deviceName: '/dev/xvda', ebs: { volumeSize: diskGiB, volumeType: 'gp3', encrypted: true } }],
        userData: Fn.base64(userData),
      },
    });
    this.group.launchTemplate = { launchTemplateId: template.ref, version: template.attrLatestVersionNumber };
  }
}
