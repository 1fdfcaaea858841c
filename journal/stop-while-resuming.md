# SIGTERM reported a detach without a fence

**Found by** a tester (a model). A daemon that was cut off and resuming logged "detached volume" and exited 0. A write landed afterwards.

**Cause.** A stop skipped the detach of an export without an attachment, and kept the status of success.

**Fix.** It asks for the fence, and exits 1 if no manager confirms it within 5 s.

**Test.** `test_stop_without_a_manager_reports_no_detach`. **Cost.** Such a stop takes up to 5 s.
