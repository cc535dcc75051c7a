"""Holds each answer of a gateway against docs/openapi.json."""

import json
import re
from pathlib import Path
from typing import Any

DOCUMENT = json.loads((Path(__file__).parents[2] / "docs" / "openapi.json").read_text())
TYPES: dict[str, tuple[type, ...]] = {"object": (dict,), "array": (list,), "string": (str,), "integer": (int,),
                                      "number": (int, float), "boolean": (bool,), "null": (type(None),)}
KEYWORDS = {"$ref", "description", "type", "format", "enum", "pattern", "items", "properties", "required"}

#: stopping_test.py draws these, and errors_test.py the rest.
OF_STOPPING = {"withdrawBatch", "void", "stopped_in_doubt", "too_late", "predecessor_stopped"}
#: The operations that have succeeded, and the error codes that were answered, in this process.
seen: set[str] = set()


def follow(item: dict[str, Any]) -> Any:
    if "$ref" not in item:
        return item
    _, _, kind, name = item["$ref"].split("/")
    return DOCUMENT["components"][kind][name]


def check_value(value: Any, schema: dict[str, Any], where: str) -> None:
    """Stricter than JSON Schema in one way: an object has no member that its schema leaves out."""
    assert schema.keys() <= KEYWORDS, f"{where}: this checker does not know {schema.keys() - KEYWORDS}"
    if "$ref" in schema:
        check_value(value, follow(schema), where)
    if "type" in schema:
        names = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
        assert any(type(value) in TYPES[name] for name in names), f"{where}: {value!r} is not {names}"
        if value is None:
            return
    assert schema.get("type") != "integer" or schema["format"] == "int64", f"{where}: a client may keep it in 32 bits"
    assert value in schema.get("enum", [value]), f"{where}: {value!r} is not listed"
    assert "pattern" not in schema or re.search(schema["pattern"], value), f"{where}: {value!r} has the wrong form"
    if "items" in schema:
        for item in value:
            check_value(item, schema["items"], f"{where}[]")
    if "required" in schema:
        assert set(schema["required"]) <= value.keys() <= schema["properties"].keys(), f"{where}: has {list(value)}"
    for name, member in schema.get("properties", {}).items():
        if name in value:
            check_value(value[name], member, f"{where}.{name}")


def find_operation(method: str, target: str) -> Any:
    # A fixed segment wins over a parameter.
    paths: dict[str, Any] = DOCUMENT["paths"]
    for template, item in sorted(paths.items(), key=lambda path: path[0].count("{")):
        if re.fullmatch(re.sub(r"{\w+}", "[^/]*", template), target.split("?")[0]) and method.lower() in item:
            return item[method.lower()]
    return None


def check_answer(method: str, target: str, status: int, headers: dict[str, str], body: bytes) -> None:
    where = f"{method} {target} {status}"
    operation = find_operation(method, target)
    if operation is None:
        assert status in (401, 404, 405), f"{where}: is served but not described"
        return check_value(json.loads(body), DOCUMENT["components"]["schemas"]["Error"], where)
    assert str(status) in operation["responses"], f"{where}: is not described: {body!r}"
    response = follow(operation["responses"][str(status)])
    for name, header in response.get("headers", {}).items():
        if not header.get("required") and name.lower() not in headers:
            continue
        text, form = headers[name.lower()], header["schema"]
        check_value(int(text) if form.get("type") == "integer" else text, form, f"{where} {name}")
    if "content" not in response:
        assert not body, f"{where}: has a body"
    else:
        kind = headers["content-type"].split(";")[0]
        content = response["content"][kind]
        if kind == "application/json":
            check_value(json.loads(body), content["schema"], where)
    seen.add(operation["operationId"] if status < 400 else json.loads(body)["error"])


def described() -> set[str]:
    """Every operation and every error code."""
    names = set()
    for item in DOCUMENT["paths"].values():
        for operation in (item[method] for method in item if method != "parameters"):
            names.add(operation["operationId"])
            for status, response in operation["responses"].items():
                if int(status) >= 400:
                    schema = follow(response)["content"]["application/json"]["schema"]
                    names |= set(schema["properties"]["error"]["enum"])
    return names
