//go:build linux

package member

import "mayfly/internal/metadata/identity/lineage"

func (m *Member) Notebook() *lineage.Notebook { return m.notebook }
