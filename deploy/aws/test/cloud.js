// Stands in for what machine.sh asks of AWS. The real AWS CLI makes the calls, and each is refused
// unless the machine's role in the template allows it.
import { once } from 'node:events';
import { createServer } from 'node:http';
import { text } from 'node:stream/consumers';

export class Cloud {
  signals = [];
  refused = [];

  constructor(secrets, program) {
    this.secrets = secrets;
    this.program = program;
  }

  // serve returns a server for one machine, which has an address, a state, and its role's statements.
  async serve(machine) {
    const server = createServer(async (request, response) => {
      const [action, resource, perform] = this.route(machine, request, await text(request));
      const covers = (s) => [s.Action].flat().includes(action) && [s.Resource].flat().some((r) => r === '*' || r.endsWith(resource));
      if (action && !machine.statements.some(covers)) {
        this.refused.push(`${action} ${resource}`);
        return response.writeHead(403).end();
      }
      const answer = perform();
      response.writeHead(200, { 'Content-Length': answer.length, 'Last-Modified': new Date().toUTCString() }).end(answer);
    });
    await once(server.listen(0, '127.0.0.1'), 'listening');
    return server;
  }

  route(machine, request, body) {
    const { url, headers } = request;
    const form = new URLSearchParams(body);
    const done = (name) => `<${name}Response><${name}Result/></${name}Response>`;
    switch (headers.authorization?.match(/\/(\w+)\/aws4_request/)[1]) {
      case undefined: {
        const metadata = { token: 'token', 'local-ipv4': machine.address, 'instance-id': 'i-1', 'availability-zone': machine.zone, 'target-lifecycle-state': machine.state };
        return [null, null, () => metadata[url.split('/').at(-1)]];
      }
      case 's3':
        return ['s3:GetObject', url.slice(1), () => this.program];
      case 'secretsmanager': {
        const id = JSON.parse(body).SecretId;
        return ['secretsmanager:GetSecretValue', id, () => JSON.stringify({ SecretString: this.secrets[id] })];
      }
      case 'cloudformation':
        return [`cloudformation:${form.get('Action')}`, 'stackid', () => {
          this.signals.push(form.get('LogicalResourceId'));
          return done('SignalResource');
        }];
      case 'monitoring':
        return [`cloudwatch:${form.get('Action')}`, '*', () => {
          const field = (name) => form.get(`MetricData.member.1.${name}`);
          const dimension = { Name: field('Dimensions.member.1.Name'), Value: field('Dimensions.member.1.Value') };
          this.metric = [form.get('Namespace'), field('MetricName'), [dimension]];
          this.shortfall = Number(field('Value'));
          return done('PutMetricData');
        }];
      case 'route53':
        return ['route53:ChangeResourceRecordSets', url.match(/hostedzone\/\w+/)[0], () => {
          this.records = body.split('<Change>').slice(1).map((change) => [...change.matchAll(/<(?:Name|Value)>(.*?)</g)].map((found) => found[1]).join(' '));
          return done('ChangeResourceRecordSets');
        }];
    }
  }
}
