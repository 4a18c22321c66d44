"""Arranges the rows of a course table as padded sequences."""

import numpy as np

from .arrays import Arrays, read_arrays
from .view import View


def get_max_length(view: View) -> int:
    """Return the number of rows of the longest possible course."""
    # The ID, the time and the event are the only other columns of a survival table.
    changing_count = sum(not column.get("static") for column in view.schema["columns"])
    return int(view.schema["time"]["max"]) + 1 if changing_count > 3 else 1


def count_step_rows(view: View, course_count: int) -> int:
    """Return a number of rows in which about `course_count` courses start, and always one."""
    is_first_step = read_arrays(view, view.batches[0])["is_first_step"]
    return max(round(course_count / float(is_first_step.mean())), get_max_length(view))


class ShuffledCourses:
    """The courses of `rows` in a random order, each at the position of its first row."""

    def __init__(
        self, rows: Arrays, max_length: int, random: np.random.RandomState
    ) -> None:
        self._rows, self._offsets = rows, np.arange(max_length)
        starts = np.flatnonzero(rows["is_first_step"])
        lengths = np.diff(starts, append=len(rows["is_first_step"]))
        order = random.permutation(len(starts))
        self._starts, self._lengths = starts[order], lengths[order]
        self._positions = self._lengths.cumsum() - self._lengths

    def pad_courses(self, start: int, stop: int) -> Arrays:
        """Return the courses at the positions from `start` to `stop`."""
        selected = slice(*np.searchsorted(self._positions, [start, stop]))
        mask = self._offsets < self._lengths[selected, None]
        indexes = (self._starts[selected, None] + self._offsets) * mask
        names = ("features", "event", "event_probability")
        return {name: self._rows[name][indexes] for name in names} | {"mask": mask}


def clear_padding(courses: Arrays) -> Arrays:
    """Take the decoded result of `pad_courses`, whose padding is arbitrary, and add `observed`."""
    is_padding = ~courses["mask"]
    courses["features"][is_padding] = courses["event_probability"][is_padding] = np.nan
    courses["event"][is_padding] = 0
    return courses | {"observed": ~np.isnan(courses["features"])}
