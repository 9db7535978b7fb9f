"""Requests to one node, whose receipts are verified and whose other answers are believed."""

import json
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import Any

from . import encoding, formats
from .formats import Json, VerificationError

TIMEOUT_SECONDS = 30
MAX_RESPONSE_BYTES = 16 * 1024 * 1024


class _RedirectRefuser(urllib.request.HTTPRedirectHandler):
    """A node must not be able to send the client's requests to another host."""

    def redirect_request(self, *_arguments: Any, **_keywords: Any) -> None:
        return None


# No Tovana client reads the proxy variables.
_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), _RedirectRefuser)


class ApiError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{message} ({code})")
        self.code = code


class Client:
    def __init__(
        self,
        api_url: str,
        network_id: bytes,
        genesis_operators: list[str],
        *,
        accepts_takeovers: bool = False,
        watchers: Sequence[str] = (),
        watcher_urls: Sequence[str] = (),
    ) -> None:
        """`network_id` and `genesis_operators` are trusted, so they must not come from the node.

        Only era 2 needs `accepts_takeovers`, with which a third of a committee can name the next
        if every watcher of `watcher_urls` lists that takeover.

        `watchers` are the addresses of all live cosigning watchers, and `watcher_urls` their
        `api_url`s. A new receipt needs the custody signatures of `watchers`, or those of a quorum
        of operators, which take longer.
        """
        self._watcher_urls = [url.rstrip("/") for url in watcher_urls]
        self._watchers = list(map(encoding.decode_address, watchers))
        self._headers = {"Tovana-Custody": ",".join(watchers) or "operators"}
        self._accepts_takeovers = accepts_takeovers
        self._api_url = api_url.rstrip("/")
        self._network_id = network_id
        # Each committee by the first height that it certifies, in ascending order.
        self._committees = {0: sorted(map(encoding.decode_address, genesis_operators))}
        # By sender, the nonce after the highest one with a verified receipt.
        self._next_nonces: dict[str, int] = {}

    def get_account(self, address: str) -> Json:
        """The nonce is above those of verified receipts, so that two payments never share one."""
        encoding.decode_address(address.lower())
        account: Json = self._send_request(f"/v1/accounts/{address}")
        account["nonce"] = max(account["nonce"], self._next_nonces.get(address.lower(), 0))
        return account

    def submit_transfer(self, transfer: Json) -> Json:
        """Returns the verified receipt. After any error, submitting it again is safe."""
        response = self._send_request("/v1/operations", transfer)
        if not isinstance(response, dict) or response.keys() != {"receipt", "custody"}:
            raise VerificationError(
                "the receipt has no custody; the node's release may be older than this client's"
            )
        receipt: Json = response["receipt"]
        self.verify_receipt(receipt, response["custody"] or {})
        if formats.compute_operation_id(receipt["operation"]) != formats.compute_operation_id(
            transfer
        ):
            raise VerificationError("the receipt is for another operation")
        return receipt

    def verify_receipt(self, receipt: Json, custody: Json | None = None) -> None:
        """Sends the node a request only if the known committee did not certify the receipt.

        Without `custody`, it shows that the block is certified, but not that it will settle.
        """
        try:
            encoding.RECEIPT(receipt)
            formats.verify_inclusion(receipt)
            committee = self._verify_header(receipt["certified_header"])
            if custody is not None:
                encoding.CUSTODY(custody)
                formats.verify_custody(
                    self._network_id, committee, self._watchers, receipt, custody
                )
        except (IndexError, ValueError) as error:
            raise VerificationError(f"the receipt is malformed: {error}") from error
        if signed := receipt["operation"].get("signed"):
            sender, next_nonce = signed["sender"], signed["nonce"] + 1
            self._next_nonces[sender] = max(next_nonce, self._next_nonces.get(sender, 0))

    def _verify_header(self, certified_header: Json) -> list[bytes]:
        """Returns the committee that certified it."""
        height = certified_header["header"]["height"]
        while True:
            committee = self._committees[
                max(start for start in self._committees if start <= height)
            ]
            try:
                formats.verify_certificate(self._network_id, committee, certified_header)
                return committee
            except VerificationError:
                if not self._learn_committees():
                    raise

    def _learn_committees(self) -> bool:
        """Returns whether the node had any later committee."""
        changes = self._send_request(f"/v1/committees?from_height={max(self._committees)}")
        encoding.COMMITTEE_CHANGES(changes)
        for change in changes:
            start, committee = next(reversed(self._committees.items()))
            height = change["certified_header"]["header"]["height"]
            if height < start:
                raise VerificationError(f"the committee change at height {height} is out of order")
            successor = formats.verify_committee_change(
                self._network_id, committee, change, accepts_takeovers=self._accepts_takeovers
            )
            if formats.is_takeover(change):
                self._confirm_takeover(change["certified_header"]["header"])
            self._committees[height + 1] = successor
        return bool(changes)

    def _confirm_takeover(self, header: Json) -> None:
        """A watcher lists only what its own settlement admitted, and only one need be honest."""
        height = header["height"]
        if not self._watcher_urls:
            raise VerificationError(f"the takeover at height {height} needs watcher_urls")
        for url in self._watcher_urls:
            changes = _request_json(f"{url}/v1/committees?from_height={height}", None, {})
            encoding.COMMITTEE_CHANGES(changes)
            if not changes or changes[0]["certified_header"]["header"] != header:
                raise VerificationError(f"{url} does not list the takeover at height {height}")

    def _send_request(self, path: str, body: Json | None = None) -> Any:
        return _request_json(self._api_url + path, body, self._headers)


def _request_json(url: str, body: Json | None, headers: dict[str, str]) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json", **headers})
    try:
        response = _OPENER.open(request, timeout=TIMEOUT_SECONDS)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        content = response.read(MAX_RESPONSE_BYTES)
    try:
        answer = json.loads(content)
        if response.status == 200:
            return answer
        code, message = answer["code"], answer["message"]
    except (KeyError, RecursionError, TypeError, ValueError):
        # A gateway's error page says nothing about the operation, so the caller retries.
        code = "unavailable"
        message = (
            f"{request.full_url} answered HTTP status {response.status} with a body that is "
            f"not the API's JSON: {content[:80]!r}"
        )
    raise ApiError(code, message)
