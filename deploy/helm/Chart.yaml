apiVersion: v2
name: tessera
description: A replicated search index for a marketplace
type: application
version: 0.7.0
appVersion: 0.7.0
