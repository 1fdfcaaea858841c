twinblock_add_test(backup twinblock_backup)
target_compile_definitions(backup_test PRIVATE BACKUP_FIXTURE_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/fixtures/backup")
