# Install rules, and one Debian package per component.
include(CMakePackageConfigHelpers)
set(source_directory ${CMAKE_CURRENT_LIST_DIR})
set(output_directory ${PROJECT_BINARY_DIR}/packaging)

add_custom_command(
  OUTPUT ${output_directory}/completion/twinblock
  COMMAND ${CMAKE_COMMAND} -E rm -rf man1
  COMMAND ${CMAKE_COMMAND} -E make_directory man1 completion
  COMMAND twinblock write-manual man1
  COMMAND gzip -9 --no-name --recursive man1
  COMMAND twinblock completion > completion/twinblock
  WORKING_DIRECTORY ${output_directory}
  DEPENDS twinblock)
add_custom_target(package_contents ALL DEPENDS ${output_directory}/completion/twinblock twinblock_shared)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME program)
install(TARGETS twinblock)
install(DIRECTORY ${output_directory}/man1 TYPE MAN)
install(FILES ${output_directory}/completion/twinblock DESTINATION share/bash-completion/completions)
install(DIRECTORY ${source_directory}/systemd/ DESTINATION lib/systemd/system)
install(PROGRAMS ${source_directory}/libexec/prepare-shutdown ${source_directory}/libexec/run-daemon-in-shutdown
        DESTINATION libexec/twinblock)
install(DIRECTORY ${source_directory}/udev/ DESTINATION lib/udev/rules.d)
install(FILES CHANGELOG.md TYPE DOC)
install(DIRECTORY docs/ ${source_directory}/examples TYPE DOC)

# The multiarch directory is named here because GNUInstallDirs selects it only for the prefix /usr.
set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
install(TARGETS twinblock_shared LIBRARY DESTINATION ${library_directory} COMPONENT library NAMELINK_COMPONENT development)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME development)
configure_file(${source_directory}/library/twinblock.pc.in ${output_directory}/twinblock.pc @ONLY)
write_basic_package_version_file(${output_directory}/twinblock-config-version.cmake COMPATIBILITY SameMajorVersion)
install(DIRECTORY include/twinblock TYPE INCLUDE)
install(FILES ${output_directory}/twinblock.pc DESTINATION ${library_directory}/pkgconfig)
install(FILES ${source_directory}/library/twinblock-config.cmake ${output_directory}/twinblock-config-version.cmake
        DESTINATION ${library_directory}/cmake/twinblock)
install(FILES examples/shared_log.c examples/page_engine.cpp DESTINATION share/doc/libtwinblock-dev/examples)

set(components program library development)
set(package_names twinblock libtwinblock${PROJECT_VERSION_MAJOR} libtwinblock-dev)
foreach(component package_name IN ZIP_LISTS components package_names)
  install(FILES ${source_directory}/copyright ${output_directory}/changelog.gz DESTINATION share/doc/${package_name}
          COMPONENT ${component})
  file(READ ${source_directory}/lintian/common overrides)
  if(EXISTS ${source_directory}/lintian/${component})
    file(READ ${source_directory}/lintian/${component} component_overrides)
    string(APPEND overrides "${component_overrides}")
  endif()
  file(WRITE ${output_directory}/lintian/${package_name} "${overrides}")
  install(FILES ${output_directory}/lintian/${package_name} DESTINATION share/lintian/overrides COMPONENT ${component})
endforeach()

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Twinblock <twinblock@twinblock.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "mirrored block storage")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

string(TIMESTAMP build_time "%a, %d %b %Y %H:%M:%S +0000" UTC)
file(WRITE ${output_directory}/changelog "twinblock (${PROJECT_VERSION}) stable; urgency=medium\n\n"
     "  * See /usr/share/doc/twinblock/CHANGELOG.md.\n\n -- ${CPACK_PACKAGE_CONTACT}  ${build_time}\n")
execute_process(COMMAND gzip -9 --no-name --force ${output_directory}/changelog COMMAND_ERROR_IS_FATAL ANY)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME twinblock)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The manager, the target, the node daemon and the command line.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SUGGESTS "etcd-server, nvme-cli")
file(GLOB CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${source_directory}/debian/*)

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libtwinblock${PROJECT_VERSION_MAJOR})
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The client library, with which an application writes straight to the targets.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
# With its own shlibs file, CPack would also add scripts that call ldconfig.
file(WRITE ${output_directory}/shlibs
     "libtwinblock ${PROJECT_VERSION_MAJOR} ${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME} (>= ${PROJECT_VERSION})\n")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_CONTROL_EXTRA ${output_directory}/shlibs ${source_directory}/library/triggers)

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libtwinblock-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The headers of the client library, and its pkg-config and CMake files.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME} (= ${PROJECT_VERSION})")
set(CPACK_COMPONENTS_ALL program library development)
include(CPack)
