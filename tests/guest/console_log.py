"""Shortens a kernel's console log for a failure report."""

import re

MAX_LINE_COUNT = 40
TIMESTAMP_PATTERN = re.compile(r"^\[ *[\d.]+\] ")
FRAME_PATTERN = re.compile(r" ([\w.]+)\+0x\w+/0x\w+")
SCHEDULER_FRAME_PATTERN = re.compile(r"_*(io_)?schedule|ret_from_fork|entry_SYSCALL|do_syscall")
# Unreliable frames, registers and the delimiters of a stack trace.
IGNORED_LINE_PATTERN = re.compile(
    r" \? | </?[A-Z]+>|Call Trace:|(R\w\w|[CD]R\d|[CF]S|Code|PKRU): | *\"echo 0"
)


def summarize_console_log(log: str) -> str:
    """Returns the last lines after the boot, with each stack trace appended to the line before it."""
    lines = [""]
    for line in log.split("Run /init as init process")[-1].splitlines():
        message = TIMESTAMP_PATTERN.sub("", line)
        if frame := FRAME_PATTERN.match(message):
            if not SCHEDULER_FRAME_PATTERN.match(frame[1]):
                lines[-1] += f" < {frame[1]}"
        elif not IGNORED_LINE_PATTERN.match(message):
            lines.append(" ".join(line.split()))
    return "\n".join(lines[-MAX_LINE_COUNT:])
