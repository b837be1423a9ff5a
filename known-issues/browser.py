"""Headless Chromium, through chromedriver's WebDriver protocol."""
import http.client
import shutil
import subprocess

import rig

PORT = rig.PORT + 50
ENTER = "\ue007"
OPTIONS = ["--headless", "--no-sandbox", "--disable-gpu", "--disable-background-networking", "--disable-component-update"]


def call(method, path, body=None):
    return rig.request(http.client.HTTPConnection("127.0.0.1", PORT, timeout=60), method, path, body)


class Browser:
    def __init__(self, width):
        self.width, self.session = width, "/session"

    def __enter__(self):
        self.driver = subprocess.Popen(["chromedriver", f"--port={PORT}"])
        try:
            rig.until(lambda: call("GET", "/status")[0] == 200, "chromedriver")
            chromium = {"binary": shutil.which("chromium"), "args": OPTIONS,
                        "mobileEmulation": {"deviceMetrics": {"width": self.width, "height": 800, "touch": False}}}
            wanted = {"acceptInsecureCerts": True, "goog:chromeOptions": chromium}
            self.session += "/" + self.command("", capabilities={"alwaysMatch": wanted})["sessionId"]
        except BaseException:
            self.driver.kill()
            raise
        return self

    def __exit__(self, *_):
        call("DELETE", self.session)
        self.driver.kill()

    def command(self, path, **body):
        status, answer = call("POST", self.session + path, body)
        if status != 200:
            raise rig.CannotRun(answer)
        return answer["value"]

    def open(self, url):
        self.command("/url", url=url)

    def evaluate(self, expression):
        return self.command("/execute/sync", args=[],
                            script=f"const all = (selector) => [...document.querySelectorAll(selector)]; return {expression}")

    def text(self, selector):
        return self.evaluate(f"all('{selector}').map((each) => each.textContent).join(' ')")

    def type(self, selector, keys):
        (element,) = self.command("/element", using="css selector", value=selector).values()
        self.command(f"/element/{element}/value", text=keys)
