"""The programs of earlier releases, which scripts/build-previous-release builds."""

import pytest

from harness.machine import REPOSITORY_DIRECTORY

RELEASE_DIRECTORIES = {
    "1.0.0": REPOSITORY_DIRECTORY / "build/releases/1.0.0/build/bin",
    "7ba0b0d": REPOSITORY_DIRECTORY / "build/releases/7ba0b0d/build/bin",
    "1.1.0": REPOSITORY_DIRECTORY / "build/releases/1.1.0/build/bin",
    "1.2.0": REPOSITORY_DIRECTORY / "build/releases/1.2.0/build/bin",
    "1.3.0": REPOSITORY_DIRECTORY / "build/releases/1.3.0/build/bin",
}


def parametrize_releases(names):
    """Returns a mark that runs a test with each `release_directory`."""
    parameters = []
    for name in names:
        directory = RELEASE_DIRECTORIES[name]
        mark = pytest.mark.skipif(not directory.exists(), reason="needs scripts/build-previous-release")
        parameters.append(pytest.param(directory, id=name, marks=mark))
    return pytest.mark.parametrize("release_directory", parameters)


all_releases = parametrize_releases(RELEASE_DIRECTORIES)
# Their data opens, but their processes cannot run in one cluster with this release.
unsupported_releases = parametrize_releases(["1.0.0", "7ba0b0d"])
# A running cluster can upgrade from these.
supported_releases = parametrize_releases(["1.1.0", "1.2.0", "1.3.0"])
FEATURE_LEVELS = {
    RELEASE_DIRECTORIES["1.1.0"]: 2,
    RELEASE_DIRECTORIES["1.2.0"]: 3,
    RELEASE_DIRECTORIES["1.3.0"]: 4,
}

# The oldest of them.
PREVIOUS_TWINBLOCK = RELEASE_DIRECTORIES["1.1.0"] / "twinblock"
needs_previous_release = pytest.mark.skipif(
    not PREVIOUS_TWINBLOCK.exists(), reason="needs scripts/build-previous-release"
)
