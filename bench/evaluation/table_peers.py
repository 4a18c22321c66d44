"""Runs AIM or MST from the dpmm package on the split that table_quality uses.

The peer receives the anchor grid itself, so binning adds nothing to its error.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np
from dpmm.models.aim import AIMGM
from dpmm.models.mst import MSTGM

from .table_data import bin_rows, count_bins, load_table
from .table_metrics import compute_auc, compute_marginal_error

PEERS = {"aim": AIMGM, "mst": MSTGM}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--peer", choices=PEERS, required=True)
    parser.add_argument("--table", default="brfss2020_heart")
    arguments = parser.parse_args()

    table = load_table(arguments.data_directory, arguments.table)
    schema = table.schema
    train, test = bin_rows(table.train, schema), bin_rows(table.test, schema)
    # The peer learns for free which columns have no missing cells.
    domain = {
        column["name"]: max(count_bins(column), int(train[column["name"]].max()) + 1)
        for column in schema["columns"]
    }
    model = PEERS[arguments.peer](
        epsilon=1,
        delta=1e-9,
        domain=domain,
        random_state=np.random.RandomState(),
        n_jobs=1,
    )
    start_time = time.process_time()
    model.fit(train)
    cpu_seconds = time.process_time() - start_time
    synthetic = model.generate(len(train))[train.columns].astype(int)
    result = {
        "table": arguments.table,
        "peer": arguments.peer,
        "two_way": compute_marginal_error(train, synthetic, 2),
        "three_way": compute_marginal_error(train, synthetic, 3),
        "auc": compute_auc(synthetic, test, schema),
        "cpu_seconds": cpu_seconds,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
