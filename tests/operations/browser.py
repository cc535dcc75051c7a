"""Headless Chromium, driven over WebDriver."""

import base64
import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from fixture import Api, eventually
from operator_tools import free_port, serving

ARGUMENTS = [
    "--headless=new",
    "--no-sandbox",  # It refuses to run as root otherwise.
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--hide-scrollbars",
    "--no-proxy-server",
    "--disable-background-networking",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Browser:
    def __init__(self, driver: Api) -> None:
        self._driver = driver
        self._session = "/session"
        wanted = {"goog:chromeOptions": {"args": ARGUMENTS}, "goog:loggingPrefs": {"browser": "SEVERE"}}
        self._session += "/" + self.call("POST", "", {"capabilities": {"alwaysMatch": wanted}})["sessionId"]

    def call(self, method: str, path: str, body: object = None) -> Any:
        answer = self._driver.request(method, self._session + path, None if body is None else json.dumps(body).encode())
        assert answer.status == 200, answer.body
        return answer.json()["value"]

    def open(self, url: str, width: int = 1440, height: int = 1000) -> None:
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.call("POST", "/goog/cdp/execute", {"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics})
        self.call("POST", "/url", {"url": url})

    def run(self, script: str, *arguments: object) -> Any:
        return self.call("POST", "/execute/sync", {"script": script, "args": arguments})

    def text(self, selector: str) -> str:
        return str(self.run("return document.querySelector(arguments[0])?.textContent ?? ''", selector))

    def await_text(self, selector: str, text: str) -> None:
        eventually(lambda: text in self.text(selector), f"{selector} showed {text!r}")

    def click(self, selector: str) -> None:
        self.run("document.querySelector(arguments[0]).click()", selector)

    def errors(self) -> list[str]:
        """Script errors, failed requests and breaches of the content policy, since the last call."""
        return [entry["message"] for entry in self.call("POST", "/se/log", {"type": "browser"})]

    def screenshot(self) -> bytes:
        return base64.b64decode(self.call("GET", "/screenshot"))


@contextmanager
def chromium() -> Iterator[Browser]:
    port = free_port()
    with serving("chromedriver", f"--port={port}", port=port) as driver:
        browser = Browser(driver)
        try:
            yield browser
        finally:
            browser.call("DELETE", "")
