import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import fs from 'node:fs';
import os from 'node:os';
import path from 'node:path';
import { test } from 'node:test';

test('the gateway gets the users as they were written, slips and all', (t) => {
  const folder = fs.mkdtempSync(path.join(os.tmpdir(), 'mayfly-users-'));
  t.after(() => fs.rmSync(folder, { recursive: true }));
  const script = fs.readFileSync(new URL('../machine.sh', import.meta.url), 'utf8').replaceAll('/etc/mayfly', folder).replace(' -o mayfly', '');
  fs.writeFileSync(`${folder}/variables`, 'USERS=arn; curl() { :; }; aws() { printf "%s\\n" "$SECRET"; }');
  const twice = '[{"read_only": true, "read_only": false}]';
  for (const [secret, file] of [[twice, twice], ['[{},]', '[{},]'], [' {"name": "a"}', '[ {"name": "a"}]']]) {
    execFileSync('bash', ['-c', script, 'machine.sh', 'fetch_users'], { env: { ...process.env, SECRET: secret } });
    assert.strictEqual(fs.readFileSync(`${folder}/users.json`, 'utf8'), `${file}\n`);
  }
});
