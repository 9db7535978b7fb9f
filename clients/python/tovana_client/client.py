"""Requests to one node, whose receipts are verified and whose other answers are believed."""

import http.client
import json
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from . import encoding, formats
from .formats import Json, VerificationError

TIMEOUT_SECONDS = 30
# Waiting without a limit would let one watcher stop all payments.
CERTIFICATE_TIMEOUT_SECONDS = 1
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
        watcher_urls: Sequence[str] = (),
    ) -> None:
        """`network_id` and `genesis_operators` are trusted, so they must not come from the node.

        Only era 2 needs `accepts_takeovers`, with which a third of a committee can name the next
        if every watcher of `watcher_urls` lists that takeover.

        `watcher_urls` are the `api_url`s of the cosigning watchers, which get the certificate of
        each verified receipt. An honest node posts it too, but a faulty one can withhold it.
        """
        self._watcher_urls = [url.rstrip("/") for url in watcher_urls]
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
        receipt: Json = self._send_request("/v1/operations", transfer)
        self.verify_receipt(receipt)
        if formats.compute_operation_id(receipt["operation"]) != formats.compute_operation_id(
            transfer
        ):
            raise VerificationError("the receipt is for another operation")
        return receipt

    def verify_receipt(self, receipt: Json) -> None:
        """Sends the node a request only if the known committee did not certify the receipt."""
        try:
            encoding.RECEIPT(receipt)
            formats.verify_inclusion(receipt)
            self._verify_header(receipt["certified_header"])
        except (IndexError, ValueError) as error:
            raise VerificationError(f"the receipt is malformed: {error}") from error
        if signed := receipt["operation"].get("signed"):
            sender, next_nonce = signed["sender"], signed["nonce"] + 1
            self._next_nonces[sender] = max(next_nonce, self._next_nonces.get(sender, 0))
        self._post_certificate(receipt["certified_header"])

    def _post_certificate(self, certified_header: Json) -> None:
        """A watcher needs it to settle the receipt's block if the operators vanish."""

        def post_to_watcher(url: str) -> None:
            with suppress(ApiError, OSError, http.client.HTTPException):
                _request_json(f"{url}/v1/certificates", certified_header)

        threads = [
            threading.Thread(target=post_to_watcher, args=[url], daemon=True)
            for url in self._watcher_urls
        ]
        deadline = time.monotonic() + CERTIFICATE_TIMEOUT_SECONDS
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join(deadline - time.monotonic())

    def _verify_header(self, certified_header: Json) -> None:
        height = certified_header["header"]["height"]
        while True:
            committee = self._committees[
                max(start for start in self._committees if start <= height)
            ]
            try:
                return formats.verify_certificate(self._network_id, committee, certified_header)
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
            changes = _request_json(f"{url}/v1/committees?from_height={height}", None)
            encoding.COMMITTEE_CHANGES(changes)
            if not changes or changes[0]["certified_header"]["header"] != header:
                raise VerificationError(f"{url} does not list the takeover at height {height}")

    def _send_request(self, path: str, body: Json | None = None) -> Any:
        return _request_json(self._api_url + path, body)


def _request_json(url: str, body: Json | None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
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
