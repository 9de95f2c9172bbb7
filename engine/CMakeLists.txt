# Builds DuckDB from its patched source, as a shared library. scripts/build-engine runs this.
cmake_minimum_required(VERSION 3.28)
project(lacuna_engine LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_LINKER_TYPE MOLD)
cmake_path(GET CMAKE_SOURCE_DIR PARENT_PATH checkout)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache base_dir=${checkout} hash_dir=false)
set(CMAKE_INSTALL_RPATH $ORIGIN)
set(CMAKE_BUILD_WITH_INSTALL_RPATH ON)
add_compile_options(-O3 -DNDEBUG -w -fno-semantic-interposition)
add_link_options(-Wl,-Bsymbolic-non-weak-functions -Wl,--no-undefined)

# DuckDB's npm package lists its sources and its include folders, one to a line, in binding.gyp.
set(package ${CMAKE_INSTALL_PREFIX}/opt/duckdb)
file(STRINGS ${package}/binding.gyp folders REGEX "^ *\"src/duckdb/")
list(TRANSFORM folders REPLACE "^ *\"src/duckdb/([^\"]*)\".*" "${package}/\\1")
set(sources ${folders})
list(FILTER sources INCLUDE REGEX "\\.(cc|cpp)$")
list(FILTER folders EXCLUDE REGEX "\\.(cc|cpp)$")

# Apart, since DuckDB has a zstd.h of its own.
add_library(page_decompressor OBJECT page_decompressor.cc)
target_include_directories(page_decompressor PRIVATE ${CMAKE_INSTALL_PREFIX}/include)

# Snappy's newer decoder is half as fast again as its older one, but only when Clang builds it.
set(snappy ${package}/third_party/snappy/snappy.cc)
list(REMOVE_ITEM sources ${snappy})
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set(snappy_options -mssse3 -DSNAPPY_HAVE_SSSE3=1)
endif()
add_custom_command(OUTPUT snappy.o DEPENDS ${snappy}
  COMMAND clang++ -O3 -DNDEBUG -w -fPIC ${snappy_options} -c ${snappy} -o snappy.o)

# DuckDB's own rules of time zones are as old as its release.
set(icu_data ${package}/extension/icu/third_party/icu/stubdata/stubdata.cpp)
list(FILTER sources EXCLUDE REGEX "/stubdata\\.cpp$")
add_custom_command(OUTPUT icu_data.cc DEPENDS ${icu_data} zone_rules.py
  COMMAND python ${CMAKE_SOURCE_DIR}/zone_rules.py ${icu_data} icu_data.cc)

add_library(duckdb SHARED ${sources} icu_data.cc snappy.o jemalloc_options.cc)
target_include_directories(duckdb PRIVATE ${folders} include)
target_compile_definitions(duckdb PRIVATE
  DUCKDB_EXTENSION_CORE_FUNCTIONS_LINKED DUCKDB_EXTENSION_ICU_LINKED DUCKDB_EXTENSION_JSON_LINKED
  DUCKDB_EXTENSION_PARQUET_LINKED USE_JEMALLOC)
target_link_directories(duckdb PRIVATE ${CMAKE_INSTALL_PREFIX}/lib)
target_link_libraries(duckdb PRIVATE page_decompressor jemalloclocal zstd dl pthread)
install(TARGETS duckdb LIBRARY DESTINATION lib)
