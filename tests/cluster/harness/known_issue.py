"""Expected failures for the rows of docs/known-issues.md."""

import contextlib

import pytest


class KnownDefectError(Exception):
    """An assertion inside expect_defect() has failed."""


def known_issue(reason, is_strict=True):
    """Marks a test that fails in expect_defect(). Any other failure, and a pass if is_strict, fails it."""
    return pytest.mark.xfail(reason=reason, raises=KnownDefectError, strict=is_strict)


@contextlib.contextmanager
def expect_defect():
    """Encloses the assertion of the broken promise, so that a failed set-up cannot pass for the defect."""
    try:
        yield
    except AssertionError as error:
        raise KnownDefectError(str(error)) from error
