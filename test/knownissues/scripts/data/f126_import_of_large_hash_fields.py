#!/usr/bin/env python3
"""F126, O38: import --convert hash still exceeds 256 MiB.

MODE=oversized (default): one hash of 30 fields of 10 MB, which is only to be skipped, arrives whole in one HSCAN.
MODE=escapes: 200 hashes of 1 MB of control bytes, each of which JSON expands to 6 bytes.
CONTROL=1 stores the same bytes as strings.
"""
from harness import *

HASH_COUNT, FIELD_COUNT, FIELD_VALUE = {
    "oversized": (1, 30, b"v" * 10_000_000), "escapes": (200, 100, b"\0" * 10000)}[os.environ.get("MODE", "oversized")]


def test_import(fixture):
    source = fixture.start_valkey()
    for index in range(HASH_COUNT):
        source.execute_checked(((("APPEND", index, FIELD_VALUE) if IS_CONTROL else ("HSET", index, field, FIELD_VALUE))
                                for field in range(FIELD_COUNT)), batch_size=5)
    command = fixture.start_process([PRODUCT_BINARY, "import", source.url, "--dry-run", "--convert", "hash", "--skip", "all"])
    peak_mebibytes = 0
    while command.poll() is None:
        with open(f"/proc/{command.pid}/status") as status:
            peak_mebibytes = max([peak_mebibytes, *(int(line.split()[1]) >> 10 for line in status if "VmHWM" in line)])
        time.sleep(0.005)
    print(f"exit_code={command.returncode} output={command.stdout.read()!r}; peak memory {peak_mebibytes} MiB")
    return peak_mebibytes > 256


run_script(test_import)
