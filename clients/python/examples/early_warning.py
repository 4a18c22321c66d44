"""Trains a recurrent network on the consensus view of a course table, to predict the event at the next step.

    python early_warning.py --profile reader --table stays

It reports the AUC on an independent draw of the view. Test on real records before you rely on the model.
"""

import argparse

import cirrus_pool
import torch
from cirrus_pool.torch import Minibatch, PoolDataset
from torch import nn


class EarlyWarning(nn.Module):
    """A GRU that reads each step's values, and which of them were observed."""

    def __init__(self, sample: Minibatch, hidden_size: int = 32) -> None:
        super().__init__()
        rows = sample["features"][sample["mask"]]
        self.means = nn.Parameter(rows.nanmean(0).nan_to_num(), requires_grad=False)
        deviations = (rows - self.means).square().nanmean(0).sqrt().nan_to_num()
        self.deviations = nn.Parameter(deviations + 1e-3, requires_grad=False)
        self.recurrence = nn.GRU(2 * len(self.means), hidden_size, batch_first=True)
        self.output = nn.Linear(hidden_size, 1)
        nn.init.constant_(
            self.output.bias, float(sample["event_probability"].nanmean().logit(1e-4))
        )

    def forward(self, minibatch: Minibatch) -> torch.Tensor:
        """Return the logit of the event at each step but the first, from the earlier steps."""
        values = ((minibatch["features"] - self.means) / self.deviations).nan_to_num()
        states, _ = self.recurrence(torch.cat([values, minibatch["observed"]], 2))
        logits: torch.Tensor = self.output(states[:, :-1])[..., 0]
        return logits


def select_steps_at_risk(minibatch: Minibatch) -> torch.Tensor:
    """The probability is NaN in the padding, and after the event."""
    return ~minibatch["event_probability"][:, 1:].isnan()


def train_model(dataset: PoolDataset, epoch_count: int) -> EarlyWarning:
    """Fit the view's probabilities, which have less noise than its drawn events."""
    model = EarlyWarning(next(iter(dataset)))
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    for _ in range(epoch_count):
        for minibatch in dataset.iterate_epoch():
            is_at_risk = select_steps_at_risk(minibatch)
            loss = nn.functional.binary_cross_entropy_with_logits(
                model(minibatch)[is_at_risk],
                minibatch["event_probability"][:, 1:][is_at_risk],
            )
            optimizer.zero_grad()
            torch.autograd.backward(loss)
            optimizer.step()
    return model


@torch.no_grad()
def measure_auc(model: EarlyWarning, dataset: PoolDataset) -> float:
    """Return the AUC for the drawn events, over the steps at risk."""
    scores, events = [], []
    for minibatch in dataset:
        is_at_risk = select_steps_at_risk(minibatch)
        scores.append(model(minibatch)[is_at_risk])
        events.append(minibatch["event"][:, 1:][is_at_risk])
    sorted_events = torch.cat(events)[torch.cat(scores).argsort()]
    lower_counts = (1 - sorted_events).cumsum(0)
    return float(lower_counts[sorted_events == 1].double().mean() / lower_counts[-1])


def main() -> None:
    """Print the AUC."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True)
    parser.add_argument("--table", default="stays")
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--epochs", type=int, default=2)
    arguments = parser.parse_args()
    version = cirrus_pool.open_version(arguments.profile)
    training, validation = (
        PoolDataset(
            version.open_view(arguments.table, row_count=arguments.rows, seed=seed),
            batch_size=128,
        )
        for seed in (0, 1)
    )
    print(f"AUC {measure_auc(train_model(training, arguments.epochs), validation):.3f}")


if __name__ == "__main__":
    main()
