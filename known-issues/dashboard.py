"""Faults of the dashboard, in a browser as wide as a phone. Needs chromium and chromedriver.

The case fails while any of them shows, and names those that do. --control only logs in.
"""
import contextlib
import os
import time

import rig
from browser import ENTER, Browser

LEASE = 4


def next_drops_the_focus(browser, _):
    browser.type("#next", ENTER)
    rig.until(lambda: browser.text("#page") == "Page 2" and browser.text("#hits"), "the second page")
    return browser.evaluate("document.activeElement.id") != "next"


def next_goes_back_after_the_lease(browser, nodes):
    nodes[0].save([{"put": {"id": "newer", "title": "Mug"}}])
    time.sleep(3 * LEASE)
    browser.type("#next", ENTER)
    time.sleep(2)
    return browser.text("#page") == "Page 1"


def lags_are_cut_off(browser, _):
    return browser.evaluate("all('#tree .lag').some((lag) => lag.getBoundingClientRect().right > all('.scroll')[0].getBoundingClientRect().right)")


def long_facet_values_have_no_tooltip(browser, _):
    return browser.evaluate("all('#facets span').some((value) => value.scrollWidth > value.clientWidth && !value.closest('[title]'))")


def pins_stop_at_four(browser, nodes):
    node = nodes[0]
    for first in range(0, 3000, 500):
        node.save([{"put": {"id": f"large{n}", "details": os.urandom(4000).hex()}} for n in range(first, first + 500)])
    with contextlib.ExitStack() as unread_exports:
        for n in range(6):
            export = unread_exports.enter_context(contextlib.closing(node.connect()))
            export.request("POST", "/v1/export", "{}", node.cluster.headers)
            time.sleep(0.3)
            node.save([{"put": {"id": f"pin{n}"}}])
        time.sleep(2)
        return len(node.ask("GET", "/v1/storage")[1]["pins"]) > browser.evaluate("all('#pins li').length") == 4


def a_413_is_sent_again(browser, _):
    browser.evaluate("""(performance.clearResourceTimings(), all('#q')[0].value = 'jug '.repeat(20_000),
                         all('#q')[0].dispatchEvent(new Event('input')))""")
    time.sleep(5)
    refusals = browser.evaluate("performance.getEntriesByType('resource').filter((each) => each.responseStatus === 413).length")
    if not refusals:
        raise rig.CannotRun("the search got no 413: " + browser.text("#found"))
    return refusals > 1


def a_wrong_admin_key_logs_out(browser, nodes):
    nodes[-1].kill()
    rig.until(lambda: browser.text("#troubles button"), "a node to remove")
    browser.type("#troubles button", ENTER)
    log_in(browser, "mistyped")
    time.sleep(4)
    return browser.evaluate("all('#panels')[0].hidden")


def log_in(browser, key):
    rig.until(lambda: browser.evaluate("!all('#login')[0].hidden"), "the login")
    browser.evaluate("all('#key')[0].value = ''")
    browser.type("#key", key + ENTER)


FAULTS = [next_drops_the_focus, next_goes_back_after_the_lease, lags_are_cut_off, long_facet_values_have_no_tooltip,
          pins_stop_at_four, a_413_is_sent_again, a_wrong_admin_key_logs_out]


def test(cluster):
    key = cluster.secure()
    nodes = cluster.add_nodes(3)
    cluster.start("--pin-lease", f"{LEASE}s")
    cluster.make_primary(nodes[0])
    nodes[0].save([{"put": {"id": n, "title": f"Jug {n}", "brand": f"The Northern Stoneware and Pottery Works, plant {n % 2}"}}
                   for n in range(50)])
    with Browser(width=390) as browser:
        browser.open(f"https://127.0.0.1:{nodes[0].http}/")
        log_in(browser, key)
        rig.until(lambda: browser.text("#hits"), "the first page")
        shown = [fault.__name__ for fault in FAULTS if not rig.CONTROL and fault(browser, nodes)]
    return bool(shown), f"{len(shown)} of {len(FAULTS)} show: {', '.join(shown)}"


rig.run(test)
