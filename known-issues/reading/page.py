"""For the issues that were found by reading: tests that read the same files."""
import pathlib
import sys

ROOT = pathlib.Path(__file__).resolve().parents[2]


def read(path: str) -> str:
    return (ROOT / path).read_text()


def report(faults: dict[str, bool]) -> None:
    left = [name for name, is_there in faults.items() if is_there]
    print("; ".join(left) or "none is left")
    sys.exit(1 if left else 0)
