# Deferred, because the targets to install are defined after this directory.
cmake_language(DEFER DIRECTORY ${PROJECT_SOURCE_DIR} CALL include packaging/install.cmake)
