"""A recall warns the readers that had opened their view before it."""

import json
import pickle
import signal
import subprocess
import warnings

import pytest
import urllib3
from cirrus_pool import RecallWarning
from cirrus_pool.torch import PoolDataset
from conftest import CIRRUS

REASON = "found after the view was opened"


@pytest.fixture(scope="module")
def opened(alliance, version):
    """Return views of a new batch, a pickle of one and their version, after its recall."""
    flags = ["--table", "labs", "--release-id", "recalled-later", "--json"]
    number = json.loads(alliance.run_at_site(3, "publish", *flags))[0]["version"]
    pinned = alliance.open_version(number)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", RecallWarning)
        views = [
            pinned.open_view("labs", view="published", sites=["site-3"])
            for _ in range(4)
        ]
    assert views[0].batches[-1]["recall"] is None
    pickled = pickle.dumps(views[0])
    flags = ["--site", "site-3", "--release-id", "recalled-later", "--reason", REASON]
    alliance.run_as("operator", "alliance", "recall", *flags)
    alliance.open_version()  # This waits for any refit.
    return views, pickled, number


def test_open_view_warns_once_of_a_later_recall(opened):
    view = opened[0][0]
    with pytest.warns(RecallWarning, match=REASON):
        view.to_arrow()
    assert view.batches[-1]["recall"]["reason"] == REASON
    with warnings.catch_warnings():
        warnings.simplefilter("error", RecallWarning)
        view.to_arrow()


def test_unpickled_view_warns_at_its_first_read(opened):
    view = pickle.loads(opened[1])
    with pytest.warns(RecallWarning, match=REASON):
        view.read_batch(view.batches[-1])


@pytest.mark.parametrize("worker_count", [0, 2])
def test_next_epoch_warns(opened, worker_count):
    dataset = PoolDataset(opened[0][1 + worker_count], 1000)
    with pytest.warns(RecallWarning, match=REASON):
        next(dataset.iterate_epoch(num_workers=worker_count))


@pytest.mark.parametrize("is_later", [False, True])
def test_gateway_logs_the_recall_of_a_signed_url(alliance, opened, is_later):
    flags = ["--include-recalled"] if is_later else ["--version", opened[2]]
    flags += ["--table", "labs", "--view", "published", "--site", "site-3"]
    profile = alliance.directory / "reader"
    command = [CIRRUS, "pool", "serve", "--profile", profile, "--listen", "127.0.0.1:0"]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as gateway:
        try:
            address = gateway.stdout.readline().split()[2]
            urls = alliance.run_as(
                "reader", "pool", "urls", "--gateway", address, *flags
            )
            assert urllib3.request("GET", urls.split()[-1]).status == 200
        finally:
            gateway.send_signal(signal.SIGTERM)
        assert REASON in gateway.stderr.read()
