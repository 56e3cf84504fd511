#!/usr/bin/env python3
"""Fails if a cycle of imports between the files of a crate has files in more than one directory.

An import is a `use` or a path that starts with `crate::` or `super::`. A re-export counts as an
import of the file that defines the item. Test modules are omitted.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

CRATES_DIRECTORY = Path(__file__).resolve().parents[2] / "crates"
TEST_MODULE = re.compile(r"#\[cfg\(test\)\]\s*(?:pub\S* )?mod (\w+)(?:;| \{.*)", re.DOTALL)
USE_DECLARATION = re.compile(r"(pub\S* )?\buse ([^;]+);")
# The subdirectories of these count as part of them. A file's buffered writes and its leases are one
# state machine under one lock, and only the privacy of their fields separates the directories.
MERGED_DIRECTORIES = [CRATES_DIRECTORY / "client/src/write"]

ModulePath = tuple[str, ...]
ImportGraph = dict[Path, set[Path]]


def expand_use_tree(tree: str) -> Iterator[str]:
    """Yields `a::b` and `a::c` for `a::{b, c}`."""
    prefix, brace, body = tree.strip().partition("{")
    if not brace:
        yield prefix.split(" as ")[0]
        return
    depth, start = 0, 0
    for index, character in enumerate(body):
        depth += (character == "{") - (character == "}")
        if depth < 0 or (depth == 0 and character == ","):
            if body[start:index].strip():
                yield from (prefix + path for path in expand_use_tree(body[start:index]))
            start = index + 1


class Crate:
    def __init__(self, source_directory: Path) -> None:
        self.files: dict[ModulePath, Path] = {}
        self.sources: dict[ModulePath, str] = {}
        roots = (source_directory / name for name in ("lib.rs", "main.rs"))
        self.load_module((), next(filter(Path.exists, roots)), source_directory)

    def load_module(self, module: ModulePath, file: Path, child_directory: Path) -> None:
        source = TEST_MODULE.sub("", re.sub(r"//.*", "", file.read_text()))
        self.files[module], self.sources[module] = file, source
        for name in re.findall(r"\bmod (\w+);", source):
            child_files = (child_directory / f"{name}.rs", child_directory / name / "mod.rs")
            child_file = next(filter(Path.exists, child_files))
            self.load_module((*module, name), child_file, child_directory / name)

    def list_used_paths(self, module: ModulePath, *, with_reexports: bool) -> Iterator[str]:
        for visibility, tree in USE_DECLARATION.findall(self.sources[module]):
            if with_reexports or not visibility:
                yield from expand_use_tree(tree)

    def resolve_path(self, module: ModulePath, path: str) -> ModulePath | None:
        """Returns the module that defines `path`, or `None` if it is in another crate."""
        names = path.split("::")
        if names[0] not in ("crate", "super", "self") and (*module, names[0]) not in self.files:
            return None
        for name in names:
            if name in ("crate", "super"):
                module = () if name == "crate" else module[:-1]
            elif (*module, name) in self.files:
                module = (*module, name)
            elif name not in ("self", "*"):
                for used_path in self.list_used_paths(module, with_reexports=True):
                    if used_path.endswith(f"::{name}"):
                        return self.resolve_path(module, used_path)
                break
        return module

    def build_import_graph(self) -> ImportGraph:
        graph = {}
        for module, source in self.sources.items():
            code = re.sub(r"pub\(in [^)]*\)", "", USE_DECLARATION.sub("", source))
            paths = re.findall(r"\b(?:crate|super)(?:::\w+)+", code)
            paths += self.list_used_paths(module, with_reexports=False)
            targets = (self.resolve_path(module, path) for path in paths)
            graph[self.files[module]] = {self.files[t] for t in targets if t is not None}
        return graph


def find_cycle(graph: ImportGraph, start: Path, first: Path) -> list[Path] | None:
    """Returns the shortest cycle that begins with the import of `first` by `start`."""
    chains, visited = [[start, first]], {first}
    for chain in chains:
        if chain[-1] == start:
            return chain
        chains += ([*chain, file] for file in sorted(graph[chain[-1]] - visited))
        visited |= graph[chain[-1]]
    return None


def get_directory(file: Path) -> Path:
    return next(filter(file.is_relative_to, MERGED_DIRECTORIES), file.parent)


def list_crossing_cycles(graph: ImportGraph) -> Iterator[list[Path]]:
    """Yields one cycle for each import from another directory that is part of one."""
    for file, imports in sorted(graph.items()):
        for imported in sorted(imports):
            is_crossing = get_directory(imported) != get_directory(file)
            if is_crossing and (cycle := find_cycle(graph, file, imported)):
                yield cycle


def main() -> None:
    errors = []
    for directory in sorted(CRATES_DIRECTORY.glob("*/src")):
        cycles = list_crossing_cycles(Crate(directory).build_import_graph())
        for cycle in {frozenset(cycle): cycle for cycle in cycles}.values():
            files = " -> ".join(str(file.relative_to(directory)) for file in cycle)
            errors.append(f"{directory.parent.name}: import cycle across directories: {files}")
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
