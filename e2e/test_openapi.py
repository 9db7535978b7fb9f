"""Every route of the OpenAPI document exists, and answers as the document says."""

import json
import urllib.error
import urllib.request
from typing import Any

import jsonschema
import openapi_spec_validator
import pytest
from conftest import Devnet

# For path parameters that name a dispute or a claim, of which this devnet has none.
UNKNOWN_TXID = "ab" * 32


def open_url(url: str, body: bytes | None = None, custody: str | None = None) -> Any:
    headers = {"Content-Type": "application/json"}
    if custody is not None:
        headers["Tovana-Custody"] = custody
    request = urllib.request.Request(url, body, headers)
    try:
        return urllib.request.urlopen(request, timeout=30)
    except urllib.error.HTTPError as response:
        return response


@pytest.fixture(params=["operator", "cosigning_watcher"])
def api_url(devnet: Devnet, request: pytest.FixtureRequest) -> str:
    return devnet.list_nodes(request.param)[0]["api_url"]


@pytest.fixture
def document(api_url: str) -> Any:
    return json.load(open_url(f"{api_url}/v1/openapi.json"))


def check_response(document: Any, operation: Any, response: Any, has_custody: bool = False) -> Any:
    """Validates the body, or a stream's first event, against the operation's schema."""
    content = operation["responses"]["200" if response.status == 200 else "default"]["content"]
    media = content[response.headers.get_content_type()]
    if "x-event-data" in media:
        line = next(line for line in response if line.startswith(b"data:"))
        body, schema = json.loads(line.removeprefix(b"data:")), media["x-event-data"]
    else:
        body, schema = json.load(response), media["schema"]
    schema = media["x-with-custody"] if has_custody else schema
    jsonschema.validate(body, schema | {"components": document["components"]})
    return body


def list_operations(document: Any, method: str) -> list[tuple[str, Any]]:
    return [(path, item[method]) for path, item in document["paths"].items() if method in item]


def test_document_is_valid(document: Any) -> None:
    openapi_spec_validator.validate(document)


def test_reads_match_their_schemas(document: Any, api_url: str, activity: Any) -> None:
    values = {
        "address": activity["address"],
        "id": activity["payment"]["id"],
        "key": "cd" * 32,
        "nonce": activity["withdrawal"]["nonce"],
    }
    for path, operation in list_operations(document, "get"):
        if path.endswith("/payments"):
            url = path.format(address=activity["payment"]["recipient"]) + "?after=0"
        else:
            url = path.format_map(Parameters(values))
        with open_url(api_url + url) as response:
            body = check_response(document, operation, response)
            if response.status != 200:
                is_unknown_object = UNKNOWN_TXID in url or "vault_index" in path
                assert is_unknown_object and "no route" not in body["message"], (url, body)


def test_custody_matches_its_schema(document: Any, api_url: str, activity: Any) -> None:
    payment = activity["payment"]
    for path, url in {
        "/v1/operations/{id}": f"/v1/operations/{payment['id']}",
        "/v1/accounts/{address}/payments": f"/v1/accounts/{payment['recipient']}/payments?after=0",
    }.items():
        operation = document["paths"][path]["get"]
        assert "tovana-custody" in [parameter["name"] for parameter in operation["parameters"]]
        with open_url(api_url + url, custody="operators") as response:
            assert check_response(document, operation, response, has_custody=True)["custody"]
        error = json.load(open_url(api_url + url, custody="yes"))
        assert error["code"] == "malformed_request" and '"yes"' in error["message"]


class Parameters(dict[str, Any]):
    def __missing__(self, name: str) -> Any:
        return UNKNOWN_TXID if name.endswith("txid") else 0


def test_writes_match_their_schemas(document: Any, api_url: str, activity: Any) -> None:
    receipt = json.load(open_url(f"{api_url}/v1/operations/{activity['payment']['id']}"))
    for path, body in {
        "/v1/operations": receipt["operation"],
        "/v1/accounts": [activity["address"]],
        "/v1/connectors/spare": {"key": "cd" * 32},
    }.items():
        operation = document["paths"][path]["post"]
        schema = operation["requestBody"]["content"]["application/json"]["schema"]
        jsonschema.validate(body, schema | {"components": document["components"]})
        response = open_url(api_url + path, json.dumps(body).encode())
        assert response.status == 200
        check_response(document, operation, response)


def test_malformed_requests_get_the_documented_error(document: Any, api_url: str) -> None:
    for path, operation in list_operations(document, "post"):
        response = open_url(api_url + path, b'{"unknown": 1}')
        assert check_response(document, operation, response)["code"] == "malformed_request", path
    for path, operation in list_operations(document, "get"):
        if "{" in path:
            response = open_url(api_url + path.replace("{", "x").replace("}", ""))
            assert check_response(document, operation, response)["code"] == "malformed_request", (
                path
            )


def test_oversized_and_unknown_requests_get_json_errors(api_url: str) -> None:
    assert (
        json.load(open_url(f"{api_url}/v1/operations", b" " * 140_000))["code"]
        == "request_too_large"
    )
    assert json.load(open_url(f"{api_url}/v1/unknown"))["code"] == "not_found"
