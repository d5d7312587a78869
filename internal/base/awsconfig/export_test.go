package awsconfig

var LoadWith = loadWith
