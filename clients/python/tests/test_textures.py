"""Computes texture descriptors without a pool."""

import io

import numpy as np
import pyarrow.csv
import pytest
from cirrus_pool import describe_textures, textures
from conftest import run_cirrus
from PIL import Image


@pytest.mark.parametrize("channels", [1, 3])
def test_arrays_have_the_descriptors_of_their_files(tmp_path, monkeypatch, channels):
    monkeypatch.setattr(textures, "REQUEST_PIXEL_BYTES", 10_000)
    images = np.random.default_rng(0).integers(256, size=(3, 40, 50, 3), dtype=np.uint8)
    paths = [tmp_path / f"{index}.png" for index in range(len(images))]
    for path, image in zip(paths, images, strict=True):
        Image.fromarray(image).save(path)
    output = run_cirrus("describe-textures", "--name=t", "--channels", channels, *paths)
    expected = pyarrow.csv.read_csv(io.BytesIO(output.encode())).drop_columns("path")
    actual = describe_textures(images, channels=channels, name="t")
    assert actual.column_names == expected.column_names
    np.testing.assert_allclose(actual.to_pandas(), expected.to_pandas(), atol=1e-6)


def test_other_arrays_are_refused():
    with pytest.raises(ValueError, match="expected uint8"):
        describe_textures(np.zeros((1, 28, 28)), channels=1)
    with pytest.raises(ValueError, match="the texture has 3"):
        describe_textures(np.zeros((1, 28, 28), np.uint8), channels=3)
