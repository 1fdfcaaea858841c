# With CMAKE_UNITY_BUILD, several sources form one translation unit, so that their headers are parsed once.
# File-local names must therefore be unique among a target's sources in one directory.

# Many files define a constant of this name, so each gets another.
set(CMAKE_UNITY_BUILD_UNIQUE_ID kRegistration)

# A hash of the file name selects the batch within its directory, so a new file recompiles only its own batch.
function(twinblock_assign_target_batches target)
  get_target_property(sources ${target} SOURCES)
  get_target_property(target_directory ${target} SOURCE_DIR)
  # Omits the output of protoc, which uses the same file-local names in every file.
  list(FILTER sources INCLUDE REGEX "\\.cpp$")
  set(directories)
  foreach(source IN LISTS sources)
    cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${target_directory})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(GET directory FILENAME directory)
    list(APPEND directories ${directory})
    list(APPEND sources_in_${directory} ${source})
  endforeach()
  list(REMOVE_DUPLICATES directories)
  foreach(directory IN LISTS directories)
    list(LENGTH sources_in_${directory} source_count)
    math(EXPR batch_count "(${source_count} + ${TWINBLOCK_BATCH_SIZE} - 1) / ${TWINBLOCK_BATCH_SIZE}")
    foreach(source IN LISTS sources_in_${directory})
      cmake_path(GET source FILENAME file_name)
      string(MD5 digest ${file_name})
      string(SUBSTRING ${digest} 0 6 digest)
      math(EXPR batch_index "0x${digest} % ${batch_count}")
      set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES UNITY_GROUP ${directory}_${batch_index})
    endforeach()
  endforeach()
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
endfunction()

# Assigns the sources of all targets in and below `directory`.
function(twinblock_assign_unity_batches directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    twinblock_assign_target_batches(${target})
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory IN LISTS subdirectories)
    twinblock_assign_unity_batches(${subdirectory})
  endforeach()
endfunction()
