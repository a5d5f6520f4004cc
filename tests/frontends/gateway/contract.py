"""Checks what a gateway is sent, and what it answers, against openapi.yaml."""

import re
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import jsonschema
import yaml

ROOT = Path(__file__).resolve().parents[3]
SPEC = yaml.safe_load((ROOT / "openapi.yaml").read_text())
OPERATIONS = {
    (method.upper(), path): operation
    for path, item in SPEC["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
# Each (operationId, status) that has been seen.
succeeded: set[tuple[str, str]] = set()


def follow(node: Any) -> Any:
    while "$ref" in node:
        steps = node["$ref"].split("/")[1:]
        node = SPEC
        for step in steps:
            node = node[step]
    return node


def documented(schema: Any) -> dict[str, Any]:
    schema = follow(schema)
    found = dict(schema.get("properties", {}))
    for part in schema.get("allOf", []) + schema.get("oneOf", []):
        found.update(documented(part))
    return found


def require_documented(value: Any, schema: Any, where: str) -> None:
    """Answers' schemas are open, so that fields can be added. None may be missing today."""
    if isinstance(value, list):
        for item in value:
            require_documented(item, follow(schema)["items"], where)
    elif isinstance(value, dict):
        fields = documented(schema)
        for name, item in value.items():
            assert name in fields, f"{where}.{name} is not in openapi.yaml"
            require_documented(item, fields[name], f"{where}.{name}")


def validate(value: Any, schema: Any) -> None:
    jsonschema.Draft202012Validator({**schema, "components": SPEC["components"]}).validate(value)
    require_documented(value, schema, "body")


def check(method: str, target: str, sent: Any, status: int, content_type: str, got: Any) -> None:
    url = urlsplit(target)
    matches = [
        operation
        for (known, path), operation in OPERATIONS.items()
        if known == method and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", path), url.path)
    ]
    if status >= 400:
        assert content_type == "application/problem+json" and got["status"] == status
        validate(got, {"$ref": "#/components/schemas/Problem"})
        return
    (operation,) = matches
    validate(got, follow(operation["responses"][str(status)])["content"][content_type]["schema"])
    if isinstance(sent, dict):
        validate(sent, follow(operation["requestBody"])["content"]["application/json"]["schema"])
    parameters = {follow(parameter)["name"] for parameter in operation.get("parameters", [])}
    for name, _ in parse_qsl(url.query):
        assert name in parameters or name.startswith("price."), f"{name} is not in openapi.yaml"
    succeeded.add((operation["operationId"], str(status)))
