"""The programs of earlier releases, which scripts/build-previous-release builds."""

import pytest

from harness.machine import REPOSITORY_DIRECTORY

RELEASE_DIRECTORIES = {
    "1.0.0": REPOSITORY_DIRECTORY / "build/releases/1.0.0/build/bin",
    "7ba0b0d": REPOSITORY_DIRECTORY / "build/releases/7ba0b0d/build/bin",
    "1.1.0": REPOSITORY_DIRECTORY / "build/releases/1.1.0/build/bin",
}

# Runs a test with each `release_directory`.
all_releases = pytest.mark.parametrize(
    "release_directory",
    [
        pytest.param(
            directory,
            id=name,
            marks=pytest.mark.skipif(not directory.exists(), reason="needs scripts/build-previous-release"),
        )
        for name, directory in RELEASE_DIRECTORIES.items()
    ],
)

# The only release from which a running cluster can upgrade.
PREVIOUS_TWINBLOCK = RELEASE_DIRECTORIES["1.1.0"] / "twinblock"
needs_previous_release = pytest.mark.skipif(
    not PREVIOUS_TWINBLOCK.exists(), reason="needs scripts/build-previous-release"
)
