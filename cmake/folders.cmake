include(GoogleTest)

# lacuna_folder(NAME DEPENDENCY...) builds src/NAME:
#   lacuna_NAME          the library
#   lacuna_NAME_testing  its *_testing.cc files, which the tests of later folders may use too
#   NAME_test            its *_test.cc files
function(lacuna_folder name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  set(tests ${sources})
  set(support ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER support INCLUDE REGEX "_testing\\.cc$")
  list(FILTER sources EXCLUDE REGEX "(_test|_testing|[_/]main)\\.cc$")

  set(support_below ${ARGN})
  list(FILTER support_below INCLUDE REGEX "^lacuna_")
  list(TRANSFORM support_below APPEND _testing)

  lacuna_library(lacuna_${name} "${sources}" ${ARGN})
  lacuna_library(lacuna_${name}_testing "${support}" lacuna_${name} ${support_below} GTest::gmock)
  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE lacuna_${name}_testing GTest::gmock_main)
    # One process a test, so that those that wait do so side by side.
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES TIMEOUT 1200)
  endif()
endfunction()

function(lacuna_library target sources)
  if(sources)
    add_library(${target} STATIC ${sources})
    target_link_libraries(${target} PUBLIC ${ARGN})
  else()
    add_library(${target} INTERFACE)
    target_link_libraries(${target} INTERFACE ${ARGN})
  endif()
endfunction()
