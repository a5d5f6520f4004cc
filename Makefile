# The front door. Each target installs the Debian packages that it lacks. See docs/building.md.
BUILD ?= build
JOBS ?= $(shell scripts/job-count)
# The cores that CTest hands out. A small machine keeps half in reserve for the tests' clusters.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) >= 16 ? $(JOBS) : ($(JOBS) + 1) / 2 )))
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
PREFIX ?= /usr/local

configure = cmake -S . -B $(BUILD) -G Ninja $(1) $(CMAKE_FLAGS)
compile = cmake --build $(BUILD) -j $(JOBS)

.PHONY: build tests test demo lint format install package clean
.NOTPARALLEL:

# A new build folder leaves out the tests, whose libraries may not be installed.
build:
	@scripts/install-packages packages/build.txt
	$(call configure,$(if $(wildcard $(BUILD)/CMakeCache.txt),,-DTESSERA_BUILD_TESTS=OFF))
	$(compile) --target tessera typescript_client check_layers

tests:
	@scripts/install-packages packages/build.txt packages/test.txt
	$(call configure,-DTESSERA_BUILD_TESTS=ON)
	$(compile)

test: tests
	ctest --test-dir $(BUILD) -j $(TEST_JOBS) --output-on-failure --no-tests=error $(CTEST_FLAGS)

demo: build
	$(BUILD)/bin/tessera demo

lint:
	@scripts/install-packages packages/build.txt packages/test.txt packages/lint.txt
	scripts/lint $(BUILD) $(JOBS)

format:
	@scripts/install-packages packages/lint.txt
	git ls-files -z '*.cpp' '*.h' | xargs -0 clang-format -i

install: build
	cmake --install $(BUILD) --prefix $(PREFIX)

package: build
	@scripts/install-packages packages/package.txt
	cpack --config $(BUILD)/CPackConfig.cmake -B dist

clean:
	rm -rf $(BUILD) dist
