import { App } from 'aws-cdk-lib';
import { MayflyStack } from './stack.js';

const app = new App();
new MayflyStack(app, { dist: '../../dist', ...app.node.getContext('mayfly') });
