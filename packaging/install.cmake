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
install(DIRECTORY ${source_directory}/udev/ DESTINATION lib/udev/rules.d)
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
install(FILES examples/shared_log.c DESTINATION share/doc/libtwinblock-dev/examples)

install(FILES ${source_directory}/copyright DESTINATION share/doc/twinblock COMPONENT program)
install(FILES ${source_directory}/copyright DESTINATION share/doc/libtwinblock${PROJECT_VERSION_MAJOR} COMPONENT library)
install(FILES ${source_directory}/copyright DESTINATION share/doc/libtwinblock-dev COMPONENT development)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "Twinblock <twinblock@twinblock.invalid>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "mirrored block storage")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME twinblock)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The manager, the target, the node daemon and the command line.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SUGGESTS "etcd-server, nvme-cli")
file(GLOB CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${source_directory}/debian/*)

set(CPACK_DEBIAN_LIBRARY_PACKAGE_NAME libtwinblock${PROJECT_VERSION_MAJOR})
set(CPACK_DEBIAN_LIBRARY_DESCRIPTION "The client library, with which an application writes straight to the targets.")
set(CPACK_DEBIAN_LIBRARY_PACKAGE_SECTION libs)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")

set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_NAME libtwinblock-dev)
set(CPACK_DEBIAN_DEVELOPMENT_DESCRIPTION "The headers of the client library, and its pkg-config and CMake files.")
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_SECTION libdevel)
set(CPACK_DEBIAN_DEVELOPMENT_PACKAGE_DEPENDS "${CPACK_DEBIAN_LIBRARY_PACKAGE_NAME} (= ${PROJECT_VERSION})")
set(CPACK_COMPONENTS_ALL program library development)
include(CPack)
