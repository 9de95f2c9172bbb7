# The target `tidy` runs clang-tidy on each source file that has changed since it last passed.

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
    COMMAND ${LACUNA_ENV}/bin/clang-tidy --quiet -p . ${CMAKE_SOURCE_DIR}/${source}
            --extra-arg=-Wp,-dependency-file,${stamp}.d,-MT,${stamp}
    COMMAND ${CMAKE_COMMAND} -E touch ${stamp}
    DEPENDS ${source} .clang-tidy environment.yml
    DEPFILE ${stamp}.d
    COMMENT "clang-tidy ${source}"
    VERBATIM)
  list(APPEND stamps ${stamp})
endforeach()
add_custom_target(tidy DEPENDS ${stamps})
