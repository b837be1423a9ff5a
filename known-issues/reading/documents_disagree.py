#!/usr/bin/env python3
"""Three of the places where the manual contradicts itself."""
from page import read, report

report({
    "api.md has OPTIONS /, and the OpenAPI file, which is said to have it all, lacks it":
        "OPTIONS /" in read("docs/api.md") and "\n    options:" not in read("server/src/main/resources/tessera/server/openapi.yaml"),
    "limits.md is said to have every limit, and lacks those on synonyms": "synonym" not in read("docs/limits.md").lower(),
    "security.md's list of what needs no key lacks /openapi.yaml": "openapi" not in read("docs/security.md"),
})
