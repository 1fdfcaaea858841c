# The manager accepted input that could not work

**Found by** a tester, which is a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `manager run --check` passed with a missing certificate or database directory. | It only parsed the configuration. | It reads the TLS files, and checks that directory. | `test_check_names_a_missing_file` |
| The HTTP API accepted a limit of 200 bytes per second, with which all IO times out. | Only the command line checked it. | The manager refuses a limit below one block. | The refused requests in `administration_test.cpp` |
| `"node_names": [null]` allowed every node. | The JSON parser drops a null in an array, and flattens nested arrays. | The API refuses both. | The API test in `test_monitoring.py` |

**Cost.** None.
