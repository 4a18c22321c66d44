import hashlib
import itertools
import pickle

import numpy as np
import pytest
import torch
from cirrus_pool.arrays import read_arrays
from cirrus_pool.torch import PoolDataset


def list_rows(minibatches):
    return [
        row.tobytes()
        for minibatch in minibatches
        for row in np.nan_to_num(np.asarray(minibatch["features"]), nan=-1)
    ]


def test_each_row_comes_once_across_ranks_and_workers(version):
    view = version.open_view("labs", max_batch_count=6)
    # This size divides the smaller ranks' shares exactly, and the larger ones' not.
    world_size = 2
    assert view.row_count % world_size == 1
    datasets = [
        PoolDataset(view, view.row_count // 4, rank=rank, world_size=world_size)
        for rank in range(world_size)
    ]
    ranks = [list(dataset.iterate_epoch(num_workers=4)) for dataset in datasets]
    assert [len(minibatches) for minibatches in ranks] == [3, 3]
    expected = list_rows(read_arrays(view, batch) for batch in view.batches)
    assert sorted(list_rows(itertools.chain(*ranks))) == sorted(expected)


def test_resume_is_exact_with_another_worker_count(alliance, version):
    dataset = PoolDataset(version.open_view("labs"), 5000, seed=3)
    first_epoch = list_rows(dataset.iterate_epoch())
    expected = list_rows(dataset)
    assert expected != first_epoch
    consumed = list_rows(itertools.islice(dataset.iterate_epoch(num_workers=1), 5))
    state = dataset.state_dict()

    alliance.run_at_site(2, "publish", "--table", "labs")
    with pytest.raises(ValueError, match="the checkpoint has version"):
        PoolDataset(
            alliance.open_version().open_view("labs"), 5000, seed=3
        ).load_state_dict(state)
    resumed = PoolDataset(
        alliance.open_version(state["version"]).open_view("labs"), 5000, seed=3
    )
    resumed.load_state_dict(state)
    assert (
        consumed
        + list_rows(
            resumed.iterate_epoch(num_workers=2, multiprocessing_context="spawn")
        )
        == expected
    )


def test_plain_loop_resumes_once_and_then_reads_whole_epochs(version):
    view = version.open_view("labs", max_batch_count=1)
    dataset, resumed = PoolDataset(view, 2000), PoolDataset(view, 2000)
    expected = list_rows(PoolDataset(view, 2000))
    consumed = list_rows(itertools.islice(dataset, 3))
    resumed.load_state_dict(dataset.state_dict())
    assert consumed + list_rows(resumed) == expected
    assert list_rows(resumed) == expected


def test_checkpoint_of_release_3_resumes_in_its_order(version, monkeypatch):
    monkeypatch.setattr("cirrus_pool.torch.SEGMENT_COUNT", 2)
    view = version.open_view("labs", max_batch_count=5)
    files = [view.model_digest, *(batch["file_digest"] for batch in view.batches)]
    state = {
        "epoch": 1,
        "step": 3,
        "version": version.number,
        "selection": hashlib.sha256(str(files).encode()).hexdigest(),
        "seed": 7,
        "batch_size": 5000,
        "world_size": 1,
    }
    # That release permuted the batches, and then scattered the rows of each window.
    order = np.random.RandomState([7, 1]).permutation(5)
    rows = list_rows(read_arrays(view, view.batches[position]) for position in order)
    positions = np.random.RandomState([7, 1, 0]).permutation(len(rows))
    expected = [rows[row] for row in np.argsort(positions)][15_000:]
    for _ in range(2):
        dataset = PoolDataset(view, 5000, seed=7)
        dataset.load_state_dict(state)
        state = dataset.state_dict()
        assert list_rows(dataset) == expected
    with pytest.raises(ValueError, match="the checkpoint has selection"):
        PoolDataset(version.open_view("labs"), 5000, seed=7).load_state_dict(state)


def test_ranks_and_resumes_of_several_rounds_keep_the_order(version, monkeypatch):
    monkeypatch.setattr("cirrus_pool.torch.SEGMENT_COUNT", 2)
    view = version.open_view("labs", max_batch_count=7)
    expected = list_rows(PoolDataset(view, 9000))
    unshuffled = list_rows(read_arrays(view, batch) for batch in view.batches)
    assert sorted(expected) == sorted(unshuffled)
    ranks = [PoolDataset(view, 9000, rank=rank, world_size=3) for rank in range(3)]
    assert list_rows(itertools.chain(*ranks)) == expected
    resumed = PoolDataset(view, 9000)
    resumed.load_state_dict(resumed.state_dict() | {"step": 11})
    assert list_rows(resumed.iterate_epoch(num_workers=2)) == expected[99_000:]


@pytest.mark.parametrize("kind", ["consensus", "published"])
def test_arrays_equal_the_parquet_file(version, kind):
    view = version.open_view("scans", view=kind, max_batch_count=1)
    arrays, table = read_arrays(view, view.batches[0]), view.to_arrow()
    assert arrays["features"].shape == (len(table), 1, 28, 28)
    assert arrays["features"].tobytes() == b"".join(table["image"].to_pylist())
    values = view.schema["columns"][1]["values"]
    assert [values[label] for label in arrays["label"]] == table["label"].to_pylist()
    expected = np.eye(len(values))[arrays["label"]].tolist()
    if kind == "consensus":
        expected = table["label_probabilities"].to_pylist()
    assert arrays["label_probabilities"].tolist() == expected


def test_minibatches_span_shuffle_windows(version, monkeypatch):
    monkeypatch.setattr("cirrus_pool.order.WINDOW_BATCH_COUNT", 2)
    view = version.open_view("labs", view="published", columns=["sex", "troponin"])
    frame = view.to_pandas()
    expected = np.column_stack(
        [frame["sex"].map({"F": 0, "M": 1}), frame["troponin"]]
    ).astype(np.float32)
    assert sorted(list_rows(PoolDataset(view, 7001))) == sorted(
        list_rows([{"features": expected}])
    )


@pytest.mark.parametrize("table", ["labs", "scans"])
def test_model_learns_from_the_consensus_view(version, table):
    torch.manual_seed(0)
    torch.set_num_threads(1)
    minibatches = list(PoolDataset(version.open_view(table, max_batch_count=3), 256))
    prior = torch.cat(
        [minibatch["label_probabilities"] for minibatch in minibatches]
    ).mean(0)
    feature_count = minibatches[0]["features"][0].numel()
    model = torch.nn.Sequential(
        torch.nn.BatchNorm1d(feature_count), torch.nn.Linear(feature_count, len(prior))
    )
    optimizer = torch.optim.Adam(model.parameters(), lr=0.5 / feature_count)
    losses = []
    for minibatch in minibatches:
        logits = model(minibatch["features"].flatten(1).float().nan_to_num())
        losses.append(
            torch.nn.functional.cross_entropy(logits, minibatch["label"]).item()
        )
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(
            logits, minibatch["label_probabilities"]
        ).backward()
        optimizer.step()
    assert np.mean(losses[-50:]) < 0.95 * torch.special.entr(prior).sum()


def test_dataset_from_before_the_process_group_is_refused(version, monkeypatch):
    view = version.open_view("labs", max_batch_count=1)
    early, explicit = (
        PoolDataset(view, 1000),
        PoolDataset(view, 1000, rank=0, world_size=1),
    )
    monkeypatch.setattr(torch.distributed, "is_initialized", lambda: True)
    monkeypatch.setattr(torch.distributed, "get_rank", lambda: 1)
    monkeypatch.setattr(torch.distributed, "get_world_size", lambda: 2)
    for use_dataset in (list, pickle.dumps):
        with pytest.raises(ValueError, match="after init_process_group"):
            use_dataset(early)
    assert len(list(explicit)) == 2 * len(list(PoolDataset(view, 1000)))
