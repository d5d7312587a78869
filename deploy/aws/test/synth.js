// Synthesises the stack for tests.
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { App } from 'aws-cdk-lib';
import { Template } from 'aws-cdk-lib/assertions';
import { MayflyStack } from '../stack.js';

// The context also has CDK check each template against CloudFormation's schemas.
const { context } = JSON.parse(readFileSync(new URL('../cdk.json', import.meta.url), 'utf8'));

export const tlsSecret = 'arn:aws:secretsmanager:us-east-1:123456789012:secret:certificate-AbCdEf';

// synth takes the options of cdk.json, with a certificate and any changes. In what it returns, every reference has been
// replaced by the lower-case name of what it refers to, such as "bucket" or "bucket.arn".
export function synth(changes = {}) {
  const dist = mkdtempSync(`${tmpdir()}/mayfly-stack-`);
  try {
    for (const platform of ['linux-amd64', 'linux-arm64']) {
      mkdirSync(`${dist}/${platform}`);
      writeFileSync(`${dist}/${platform}/mayfly`, platform);
    }
    const app = new App({ context, outdir: `${dist}/out` });
    const stack = new MayflyStack(app, { ...context.mayfly, dist, tlsSecret, ...changes });
    const template = resolve(Template.fromStack(stack).toJSON());
    const resources = Object.entries(template.Resources).map(([id, resource]) => ({ id: nameOf(id), ...resource, ...resource.Properties }));
    const all = (type) => resources.filter((resource) => resource.Type === `AWS::${type}`);
    return {
      all,
      outputs: template.Outputs,
      parameters: template.Parameters,
      tags: app.synth().getStackArtifact(stack.artifactId).tags, // they travel beside the template
      named: (id) => resources.find((resource) => resource.id === id),
      statements: (role) => all('IAM::Policy').filter((policy) => policy.Roles.includes(role)).flatMap((policy) => policy.PolicyDocument.Statement),
    };
  } finally {
    rmSync(dist, { recursive: true });
  }
}

export const nameOf = (id) => id.replace(/[0-9A-F]{8}$/, '').replace('AWS::', '').toLowerCase();

function resolve(value) {
  if (typeof value !== 'object') return value;
  if (Array.isArray(value)) return value.map(resolve);
  if (value.Ref === 'AWS::AccountId') return '111122223333';
  if (value.Ref) return nameOf(value.Ref);
  if (value['Fn::GetAtt']) return value['Fn::GetAtt'].map(nameOf).join('.');
  if (value['Fn::Join']) return resolve(value['Fn::Join'][1]).join(value['Fn::Join'][0]);
  if (value['Fn::Sub']) return value['Fn::Sub'].replace(/\$\{(.*?)\}/g, (_, id) => nameOf(id));
  if (value['Fn::Base64']) return resolve(value['Fn::Base64']);
  return Object.fromEntries(Object.entries(value).map(([key, inner]) => [key, resolve(inner)]));
}
