# The target `tidy` runs clang-tidy on each source file that has not passed as it now is.
# ccache remembers that by the content of the file and its headers, so it holds in any checkout.

# The fuzzers have a build of their own. This gives them compile commands here too.
file(GLOB fuzz_sources CONFIGURE_DEPENDS fuzz/*.cc)
add_library(fuzz_sources OBJECT EXCLUDE_FROM_ALL ${fuzz_sources})
target_link_libraries(fuzz_sources PRIVATE lacuna_cli_testing)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_SOURCE_DIR} src/*.cc bench/*.cc fuzz/*.cc)
set(stamps "")
foreach(source IN LISTS sources)
  string(REPLACE / - name ${source})
  set(stamp tidy/${name}.passed)
  add_custom_command(
    OUTPUT ${stamp}
    COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} namespace=tidy depend_mode=true
            prefix_command=${CMAKE_SOURCE_DIR}/scripts/tidy-as-compiler
            extra_files_to_hash=${CMAKE_SOURCE_DIR}/.clang-tidy:${CMAKE_SOURCE_DIR}/environment.yml
            ${LACUNA_ENV}/bin/clang++ -MD -MF ${stamp}.d -c -o ${stamp} ${CMAKE_SOURCE_DIR}/${source}
    DEPENDS ${source} .clang-tidy environment.yml
    DEPFILE ${stamp}.d
    COMMENT "clang-tidy ${source}"
    VERBATIM)
  list(APPEND stamps ${stamp})
endforeach()
add_custom_target(tidy DEPENDS ${stamps})
