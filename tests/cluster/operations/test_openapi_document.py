"""`/openapi.json` is complete, and describes request bodies as the parser reads them."""

import json
import re

from operations_support import ApiClient


def create_example(schema, schemas):
    if "$ref" in schema:
        return create_example(schemas[schema["$ref"].rpartition("/")[2]], schemas)
    if schema["type"] == "object":
        return {name: create_example(field, schemas) for name, field in schema["properties"].items()}
    if schema["type"] == "array":
        return [create_example(schema["items"], schemas)]
    return schema.get("enum", [{"string": "", "boolean": False}.get(schema["type"], 0)])[-1]


def test_references_resolve_and_a_described_body_is_parsed(cluster):
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    _, document = api.send_request("GET", "/openapi.json")
    schemas = document["components"]["schemas"]
    assert set(re.findall(r"#/components/schemas/(\w+)", json.dumps(document))) <= set(schemas)

    path = "/v1/check-drive-content"
    schema = document["paths"][path]["post"]["requestBody"]["content"]["application/json"]["schema"]
    status_code, reply = api.send_request("POST", path, create_example(schema, schemas))
    assert status_code in (200, 409), reply
