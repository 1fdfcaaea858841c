# Wrong figures in the dashboard

A tester, a model, found these in Chromium. `test_peak_search_pages_and_header_stay_correct` covers each.

| Symptom | Cause | Fix |
|---|---|---|
| The 2-minute peak lost a recent stall, or kept an old one | It covered 120 polls, and each navigation polls | Samples have a time |
| The header kept its problem count without a manager, and advised a command that then failed | Only the health was reset | The header is cleared, and the advice begins with `cluster status` |
| The title said "ok" during a critical problem | It showed only the redundancy | It begins with the problems |
| `москва` did not find `Москва` | `strcasestr` | A pattern beyond ASCII is compared in upper case, in the locale `C.UTF-8` |
| "No matches" on the last page after a deletion | The offset was beyond the list | The last page that exists is shown |
| "2 attachments on 0 nodes" | The second count is of connected nodes | It says so, also in `cluster status` |

**Cost.** A search beyond ASCII converts each name.
